# An announcement that was never served kept a node stale

**Found by** `TestSeedsWithTooFewLinks`, whose seed 28445 failed once [the lease](../the-lease.md) made a listing later.

**How it showed.** Two of 28 honest peers were stale at an item's deadline. One had just restarted, with liars for half of its neighbours. The other had gaps for over 28 s, though fresh heads kept coming.

**Cause.** Twelve of its 23 neighbours lied. They had announced something that they never served, so it was never again level with most.

**Fix.** An announcement makes no gaps once the node holds, whole, a fresh firm head from 8 s after it. Witnesses would not have signed that without anything that had reached them by then. Such a neighbour still vouches for nothing.

**Cost.** None was seen. Each such announcement still costs a surrounded node about 7 s (N51).

**Test.** That seed, unchanged.
