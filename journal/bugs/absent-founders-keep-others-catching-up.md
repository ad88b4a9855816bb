# Founders that never start keep others catching up (Y62)

**Open.** `TestFoundersThatNeverStartKeepNobodyCatchingUp` (internal/lab/ambush) is expected to fail, but its wait is over by the eighth epoch. `TestACommitteeOfLateFoundersCatchesUpThoughTwoNeverStart` shows the one that lasts.

**Found by** a model that tested the core's fixes on real processes, and had not written them.

**How it showed.** Four to eight of 50 founders never started. From one to all of the rest were still not ready after 40 to 100 s, and up to 20 of 20 tallies were stale. Lookups worked. It depends on the seed, and needs no late start.

**Cause.** A keeper wants half of its committee whole, or all of its mates level. A founder that finds the network at work is not whole, since it may be a snapshot from before its first run (W3). In the second test, eight such keepers are level with all ten mates that run, but only three of those vouch.
The tester also saw it before W3's fix, which this does not explain.

**Fix.** None has been made. To trust late founders would give a low count where such snapshots, and members that are away, had signed a report's receipt.
