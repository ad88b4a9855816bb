# Liars surround a few peers of a sparse network (N51): open

**Tests,** in `internal/lab/sim`: `TestLiarsWhoSurroundAFewOfASparseNetworkHoldNothingBack` and `TestTheSeedWithTwoSurroundedPeers` are **expected to fail**. `TestSeedsWithTooFewLinks` has the other eleven seeds, and passes.

**How it showed.** With 20 links and a third of liars, twelve seeds of the soak failed, and [it was given more links](../long-soak-second.md#too-few-links).
In seed 21368 liars are most of the neighbours of two honest peers in 34. Those are stale, so no item reaches 95%. No answer is wrong.

**Why no fix is possible.** Promise 4 has a peer say `stale` when most of its neighbours are silent. It cannot tell silent liars from a cut, and two in 34 are over 5%.
Only more links make that rarer, and `init` refuses so few. With the default 64 it befalls 0.75% of the honest peers among 1,000.

**The soak** has the old networks again, with `--reckless`: every sparse one has 20 links and a third of liars, with one jury or two.
That is off by default, since this and [a jury that liars hold](liars-who-hold-a-jury-list-anything.md) then fail some seeds by luck.

**Found by** the soak.
