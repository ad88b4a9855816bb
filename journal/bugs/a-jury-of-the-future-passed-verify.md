# A third could forge a certificate that `verify` accepted (A15)

**How it showed.** 333 liars of 1,000 tried future epochs until they held the jury, which took a second, and signed an item that
nobody had. `tallyfold verify` said "Valid", of epoch 3,997,263.

**Cause.** Peers refuse epochs ahead of their clocks for this very reason. The verifier had no clock.

**Fix.** It is given the time, and refuses an epoch that has not begun, with the same allowance as peers. Liars are then
left with the epochs that really pass, as they are against the network.

**Test.** `TestAThirdCannotForgeACertificateWithAJuryOfTheFuture` (internal/verify). It searches for the liars' epoch, among small juries
so that it does not depend on the default sizes, and checks that the date alone is what is refused.

**Cost.** A machine whose clock is slow refuses a fresh certificate, and says why.

**Attacked.** The test fails without the check of the date, and the size of its juries does not bear on that check. It held.

**Found by** a review of `2365766`.
