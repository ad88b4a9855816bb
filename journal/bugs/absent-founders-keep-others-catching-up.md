# Founders that never start keep others catching up (Y62)

**Open.** `TestFoundersThatNeverStartKeepNobodyCatchingUp` (internal/lab/ambush) is expected to fail.

**Found by** a model that tested the core's fixes on real processes, and had not written them.

**How it showed.** Four to eight of 50 founders never started. From one to all of the rest were still not ready after 40 to 100 s, and up to 20 of 20 tallies were stale. Lookups worked. It depends on the seed, and needs no late start.

**Cause.** Not traced. A keeper wants half of its committee whole, or all of its mates level. The tester's guess is that too few founders take themselves for whole.

**Fix.** None has been tried.
