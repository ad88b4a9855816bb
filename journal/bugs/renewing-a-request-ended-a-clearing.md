# After a new authority, renewing a request ended its clearing (F20, F35)

**Found by** a model that attacked the fixes to clearing, and had not written them.

**How it showed.** Three of four authorities cleared a key, and a fifth was added. When one of the three asked again, for longer, it was cleared no more.

**Cause.** The fix of U6 dated each request, and a renewal got today's version.

**Fix.** A request keeps the version of any that it shares a key with.

**A wrong guess.** At first only one with no more keys did, and a signer counted by its earliest request. The clearing then ended once that had expired and the plea was signed again (F35).

**Tests.** `TestANewAuthorityEndsNoClearingAndRaisesTheBarForNewOnes`.

**Cost.** None.
