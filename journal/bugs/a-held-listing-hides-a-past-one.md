# A held listing hid a past one (Y70)

**Found by** a model that read [the lease](../the-lease.md), and had not written it. Another showed it in a test.

**How it showed.** A remembered item was listed again, by a further copy or a few claims. Until that was shown, its lookups said only `stale`, so its mail had no score. Before the lease it always had one.

**Cause.** A stale lookup searched the memory only while counting was behind.

**Fix.** It also does so for an item that is only held, and gives a note from before the held entry.

**Tests.** `TestAHeldListingDoesNotHideThatAnItemWasPopular` (internal/node/api).

**Cost.** None.
