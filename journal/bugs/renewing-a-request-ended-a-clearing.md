# After a new authority, renewing a request ended its clearing (F20)

**Found by** a model that attacked the fixes to clearing, and had not written them.

**How it showed.** Three of four authorities cleared a key, and a fifth was added. When one of the three asked again, for longer, it was cleared no more.

**Cause.** The fix of U6 dated each request, and a renewal got today's version.

**Fix.** A renewal keeps the version of what it renews, and a signer counts for a key by its earliest request.

**Tests.** `TestANewAuthorityEndsNoClearingAndRaisesTheBarForNewOnes`.

**Cost.** None.
