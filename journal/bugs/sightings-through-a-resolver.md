# Any sender could make claims through a relay's resolver (N68)

**How it showed.** With the default settings, a query for `FINGERPRINT.seen.tallyfold.internal` made a report. A sender can have that name looked up, by a link or an SPF record.

**Cause.** The name that counts was public, and the guide only advised choosing another zone.

**Fix.** The label is now `seen-SECRET`, with a `dns.secret` of at least 16 characters. With none set, no query is a sighting.
A random zone would have done too, but every client that only looks up, and the resolver, would have had to learn it.

**Cost.** An operator who counts through the DNS list sets a secret, and copies it into `rbl.conf`.

**Tests.** `TestByDefaultNoQueryOfTheDNSListIsASighting` in `internal/node`. `TestDig` and `TestRspamdCountsAndFlags` in `e2e/mail` use a secret, through Unbound.

**Attacked.** By reading: an empty label and the placeholder `SECRET` count nothing. The test fails once `seen` counts by default. It held.

**Found by** a review of `2365766`.
