# Lying jurors froze an honest juror with repeated entries (A8)

**Test:** `TestProposalsThatRepeatAnEntryFreezeNoJuror`, in `internal/lab/ambush`.

**How it showed.** At 1,000 peers under `claim`, 65 lying jurors each sent eight proposals that named one entry 512 times,
and then its proof. One tick of an honest juror took 21 s. A frozen jury makes every peer stale.

**Cause.** The juror listed the waiting proof once for every mention, and sorted its holders to price it for each of those,
in each of three passes. No budget covered that work.

**Fix.** A demanded proof is listed once, and priced once in a tick. The work is then bounded by the proofs that can wait,
whatever the proposals say. Refusing a repeated entry would not have been enough: 520 proposals can each name it once.

**Cost.** None.

**Found by** a review of `2365766`.
