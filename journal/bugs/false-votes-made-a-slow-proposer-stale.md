# False votes made a slow proposer stale (L17)

**Test:** `TestSeedsWithFalseVotesForASlowProposer`, in `internal/lab/sim`.

**How it showed.** In soak seed 520037, a proposer with a thirtieth of a core was stale for 5.3 s with no fault to explain it.

**Cause.** It searched for a ballot's false votes all in one tick, outside every budget: up to 52 pairings. Such a tick took over a second, and a peer that has not run for so long must catch up again.

**Fix.** The search takes 20 steps a tick at most, and fewer on a busy machine. Votes that have held are remembered, and a majority of those makes the update, so new false votes cannot prolong it.

**Cost.** Many false votes delay a ballot by a few ticks, once for each ban.

**Found by** the soak.
