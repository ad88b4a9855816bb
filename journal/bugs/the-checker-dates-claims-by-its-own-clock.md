# The checker dates claims by its own clock (U37): open

**Found by** [the third soak](../long-soak-third.md), in seed 8301444, which still fails under protocol 7.

**How it shows.** The checker says that a listing expired before its epoch was out.

**Cause.** `stillHeld` has claims fall due again after a heal. But their holders' sound clocks had been in the epoch before, so they were no longer held.

**No fix was tried.**

**Expected to fail:** `TestTheSeedWhoseClaimsTheCheckerDatesTooLate` (internal/lab/sim).
