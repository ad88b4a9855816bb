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
