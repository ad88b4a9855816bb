# The checker dates claims by its own clock (U37)

**Found by** [the third soak](../long-soak-third.md), in seed 8301444.

**How it showed.** The checker said that a listing expired before its epoch was out.

**Cause.** `stillHeld` had claims fall due again after a heal. But their holders' sound clocks had been in the epoch before, so they were no longer held.

**Fix.** Where a holder's answer is still of the epoch before, `stillHeld` dates its claim as much earlier as a sound clock may be. [The lease](../the-lease.md) changed this seed's timing at the same time, and it then passed without the fix too. So the fix rests on reading.

**Test.** `TestTheSeedWhoseClaimsTheCheckerDatesTooLate` (internal/lab/sim).
