# A filling window slowed its node (L130 d2)

**Found by** a model that overloaded small networks, and had not written the code. Traced by the model that made this fix.

**How it showed.** Twelve nodes on one core were still full, and often stale, 190 s after a burst of 300,000 deliveries.

**Cause.** Their speed fell by half as the window filled. The collector's share of the CPU grew from 4% to 46%. A node allows garbage by the bytes that have pointers, and a window is very many small records with one pointer each.

**Fix.** With a window, as much garbage may gather as there is live heap, up to 192 MiB. The network was at rest 120 s after the burst, and all 580 later campaigns that were asked for were right. On a busier machine that took 165 s, and 260 of 264 were: two were stale, and two had lapsed.

**A wrong guess.** We had taken 1,400 deliveries a second for all that the core could do.

**Test.** `TestAFullWindowIsNotCollectedOverAndOver` (`internal/node/thrift`).

**Cost.** The largest node took 291 MiB, and not 161. A network that votes for its first window gains this as its nodes restart.
