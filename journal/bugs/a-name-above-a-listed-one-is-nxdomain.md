# A name above a listed one was NXDOMAIN (X7)

**Found by** a model that tried public bug reports, and had not written the code.

**How it showed.** With 64 digits cut 32.32, the right half got NXDOMAIN, so a strict resolver missed the listing (RFC 8020).

**Cause.** That half is a fingerprint too, and was unlisted.

**Fix.** The port keeps the endings of long fingerprints, listed or remembered by name, and answers NOERROR with no address for those.

**A listing that was fetched** had only a hash, so its ending was unknown. Summaries now have [whole items](../notes-have-whole-items.md). From a fetch until the port has read its names, no short fingerprint is NXDOMAIN. A certified item has its ending at once too.

**What remains.** The endings of the hashes that [still have no name](../../docs/acting.md) are unknown. The manual's cut at 63 has no such trouble at a node. The file for rbldnsd has no name above a key of over 63 digits.

**Tests.** `TestANameAboveAListedOneExists` (internal/mail/dnslist), `TestAnItemEndsALongerOneOnceThatIsListed`, `TestAnItemEndsALongerOneThatIsRemembered`, `TestAnItemEndsALongerOneFromBeforeTheStart` (internal/mail/inlet), `TestAnItemEndsALongerOneThatWasFetched` (e2e/mail).

**Cost.** A miss also reads the list's latest changes. Each listed fingerprint of 32 bytes or more is indexed.

**The finder's script** waits 4 s for a listing, and [the lease](../../docs/heads.md#the-lease) now takes about 8, so as written it cannot tell. The promise was always two epochs. With a wait of 12 s it passes.
