# A late signature could panic a member (V5)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** In a test of `core/member`, a seal outlived its epoch, a waiting batch made that epoch's index anew, and the seal's last signature then indexed a batch that was gone. The reviewer's eight timings through a whole peer did not show it.

**Cause.** A member dropped its old seals only when it made a new one.

**Fix.** `Member.Expire` drops an epoch's seals with its index.

**Tests.** `TestALateSignatureDoesNotPanic`.

**Cost.** None.
