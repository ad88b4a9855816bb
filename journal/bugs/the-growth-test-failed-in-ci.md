# The growth test failed in CI while other heavy tests ran (L70)

**How it showed.** In one run of CI, two networks of `e2e/growth` drew three and four complaints, from thousands of checks. The one that was kept is of a founder that said `stale`, with no fault played.
The nodes' logs were not kept, so the cause of that run is not proved.

**What was found.** Delaying every sync, and sharing the cores, showed two faults of the system: [writing a roster stopped the ticks](writing-a-roster-stopped-the-ticks.md), and [a vote took six syncs](each-vote-waited-for-the-disk-six-times.md). Both are fixed.
Neither explains that founder, to which no roster was due just then. A node that gets no processor for a second must say `stale`, and the test allows none to.
With six networks on three cores, 7 of 12 runs still fail, mostly because a count is raised later than the one epoch that the test allows. Promise 1 allows two.

**Change.** The test's limits, timing and workload are as they were. In CI it ran beside the four scenarios, and beside the installation of the mail software.
Now it takes its turn with the other heavy tests, and the software is installed and written out before any of them. When it fails, it prints why each node was stale.

**Cost.** `.ci/run` takes five minutes longer.

**Found by** CI.

## The cause, as far as it can be shown

Two networks, with no process in common, failed in the same run. They shared the cores and the disk, on which Chromium was being unpacked.
A node shows only what it has synced, and says "the disk is behind" once an update has waited 3 s for that. So two of the test's networks, of 958722a, were run on one ext4 disk that was frozen at times:

| the disk stood still for | complaints |
|---|---|
| 2.8 s | 9, in one network: counts that were raised late. Nobody was stale. |
| 3.2 s | In both networks, for a third of a second: founders said `stale`, with no fault played. |
| 3.6 s | the same |

That is how L70 showed, and three or four complaints fit a stall of barely 3 s. The lost logs would have told it from a second without a core, which gives "the list has gaps". In both cases the node is right.
CI now keeps such tests' folders in memory, [on cores of their own](../ci-side-by-side.md), and a failure prints the logs and the longest stall.
