# Slow peers went stale while they worked on a flood (L16)

**Test:** `TestSeedsWithSlowPeersInAFlood`, in `internal/lab/sim`.

**How it showed.** In soak seed 510101, liars flooded peers that had a thirtieth of a core. Six were stale for up to 11 s, so 8 of 15 items were not shown by 95% of the peers in time.

**Cause.** Batches and recounts took the time that updates needed, and over a hundred of those waited. A peer put its list first only once it was stale.
It then caught up, went back to the flood, and fell behind again.

**Fix.** It also puts its list first once it has lacked for 1.5 s what most of its neighbours have announced, and recounts then wait with the proofs.

**Not taken.** Doing so whenever ticks are long and updates wait. One liar can keep updates waiting, and would have stopped a slow peer's batches.

**Cost.** A peer that is behind stops signing and proposing 1.5 s sooner.

**Found by** the soak.
