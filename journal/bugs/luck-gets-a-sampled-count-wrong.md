# Luck gets a sampled count wrong (N35): open

**Tests:** `TestLuckGetsNoPopularItemWrong`, in `internal/lab/odds`, is **expected to fail**. `TestTheDefaultSampleOwesTheBriefsMarginToo`, in `internal/lab/check`, passes.

**How it showed.** Promise 1 has no exception for luck. But beyond 384 holders a count is an estimate, which is over 25% off for up to one item in 5,000.
Beyond 35,000 peers, one popular item in 100,000 has too few holders in its sample to be listed. The checker asked only for what the tickets prove, so no run could show either.

**What changed.** With the default sample, and wherever all holders report, the checker demands the 25% as well. The soak's samples of two to eleven reports are still judged by their tickets alone.

**Why no fix is possible.** Two items, one with twice the holders of the other, can have the same 384 lowest tickets. Their proofs are then the same, and no count is within 25% of both.
Only a proof with three quarters of all the holders would do, which at 400,000 peers can be 20 MB for one item. So a count that is always right conflicts with the brief's polylogarithmic load. Adding counts up in a tree of committees only moves the luck, as liars hold some of those.

**What we tried.** We doubled `rate_ppm`, `need` and `sample` among 400,000 peers. The last two rows are from `tallylab scale siege --scheme claim --for 12s --homes 2 --size jury_size=40`, with one seed.

| | default | doubled |
|---|--:|--:|
| of a million items that are just popular, missed or over 25% off | 10 | 0 |
| the odds of missing one | 8 in 10⁶ | 2 in 10¹² |
| a juror's share of its core | 88% | 97% |
| proved items that were unlisted at the run's end | 0 of 142 | 46 of 147 |

That would pass the test. But with claims, which are the default, juries then fall behind with a third of the items, so we kept the sizes.

**Found by** a review of the checker's excuses.
