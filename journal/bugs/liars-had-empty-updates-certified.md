# Lying jurors had 30 empty updates certified a second (L1)

**How it showed.** Seven soak seeds failed, all with `hurry`. A peer that was cut off for 280 s could not check what it had missed within 10 s.

**Cause.** A voter refused an empty proposal only if it had seen an update in the last second. It did not count its own votes, so a liar that hid its updates got 12 a second.

**Fix.** A voter remembers which ranks have had its vote for each entry. A rank gets one vote in 1.5 s for a checkpoint, and one for a proposal with nothing new for it.

**What failed on the way.** Checkpoints alone made the seeds pass, as the lab's liars named nothing in their empty proposals. They now make true checkpoints, and the seeds still pass
without the pace, since a busy jury's own checkpoints refuse half of them. So the pace has a test of its own, in which each juror gave 100 votes in 15 s without it.

**Left.** Liars with many true items can still propose them one at a time.

**Tests.** `TestARankThatHidesItsUpdatesGetsFewVotesForNothingNew`, `TestSeedsWithHurryingLiars` (the seven seeds), `TestHurryingLiarsKeepNoHealedPeerStale`.

**Cost.** An honest rank that proposes sunk entries again within 1.5 s of its last repeat waits for its next try.

**Found by** a review of `2365766`.
