# A listing that a peer had missed kept it stale

**Fixed.**

**Found by** a model that read the changed tests and ran the promise check, and had not written the code. [The rule for late counts](nodes-were-current-while-counting-was-behind.md) had caused it.

**How it showed.** A relay that came back from a cut said "counting is behind" for 18 s.

**Cause.** Its prover still waited for an item that had been listed, and had lapsed, during the cut.

**Fix.** A wait ends once the peer may have missed the listing. The time in a cut does not make a peer stale by itself.

**Test.** `TestAListingThatAPeerMissedDoesNotPutItBehind` (internal/lab/ambush).

**Cost.** After a cut, an item that really is overdue shows only through pulses, up to nine seconds later.
