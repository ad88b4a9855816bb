# A name above a listed one was NXDOMAIN (X7)

**Found by** a model that tried public bug reports, and had not written the code.

**How it showed.** With 64 digits cut 32.32, the right half got NXDOMAIN, so a strict resolver missed the listing (RFC 8020).

**Cause.** That half is a fingerprint too, and was unlisted.

**Fix.** The port keeps the endings of long fingerprints, listed or remembered by name, and answers NOERROR with no address for those.

**What remains.** A listing that was fetched from others has only a hash, so its ending is unknown. To learn it takes a new protocol, with names in a summary's notes. The only other way is to answer NXDOMAIN for no short fingerprint, which the manual promises for all that are unlisted. The manual's cut at 63 has no such trouble at a node. The file for rbldnsd is unchanged, and has no name above a key of over 63 digits.

**Tests.** `TestANameAboveAListedOneExists` (internal/mail/dnslist), `TestAnItemEndsALongerOneOnceThatIsListed`, `TestAnItemEndsALongerOneThatIsRemembered`, `TestAnItemEndsALongerOneFromBeforeTheStart` (internal/mail/inlet).

**Cost.** A miss also reads the list's latest changes. Each listed fingerprint of 32 bytes or more is indexed.

**Expected to fail,** for what remains: `TestAnItemEndsALongerOneThatWasFetched`.

**The finder's script** waits 4 s for a listing, and [the lease](../../docs/heads.md#the-lease) now takes about 8, so as written it cannot tell. The promise was always two epochs. With a wait of 12 s it passes.
