# A slow peer wasted its catching up (L2, P13)

**How it showed.** Four soak seeds failed: a wiped peer on a thirtieth of a core was stale for up to 20 s too long. On real processes, starved nodes stayed stale under a flood.

**Cause.** It checked certificates of updates that added nothing, fetched again what waited in its own queue, and meanwhile verified batches and proposed what was long listed.

**Fix.** While a stale peer has over 16 updates waiting, it fetches no more and lets that other work wait. It breaks off for a tick every 3 s, so that liars cannot hold it there.
An old update that adds nothing to its list is checked only once it has caught up. Until then it is served to nobody, and counts only if a certified checkpoint leads to its name.

**What failed on the way.** Such updates cannot simply be dropped unchecked, since checkpoints name them. With the pause alone, seed 108757 was still 0.4 s over its limit; it now has about 2 s to spare.

**Left.** Catching up still takes a pairing for each update that adds entries, so no limit of 10 s holds for every length of list and speed of core.

**Tests.** `TestSeedsWithASlowPeerCatchingUp` (the four seeds), `TestAFalseCertificateThatWasNotYetCheckedIsServedToNobody`.
The scene `starved_flood` with seed 1 now has no node stale without an excuse, and no late item. That is one run, and its own cause was never traced.

**Cost.** Up to 4 MiB while catching up. A peer that is behind carries proofs and signs batches later.

**Found by** a review of `2365766`.
