# After a second pause a node asked nobody, and stayed stale (L61)

**How it showed.** The `hostile` scenario failed once on a busy machine: six nodes were stale for 5 to 7 s with no fault to explain it, from the first 9 s on, and 5 s are allowed. That run's logs are gone, so what follows is its likely cause, not a proved one.
With cores to spare the scenario has no such time at all, and beside two busy loops for each core 0.4 s. But nodes that were stopped twice for 1.5 s, half a second apart, had up to 3.7 s.

**Cause.** A node that wakes [compares its list anew](a-node-denied-listings-as-it-woke.md). It did so by the rule for a neighbour whose announcements were dropped, which after the first time sends a Summary only once the last is 3 s old.
So a node that stalled again waited, stale, with no question out.

**Fix.** After a pause it asks at once each neighbour that has answered its last Summary. A slow node still has only one out to each.

**Test.** `TestAPeerComparesAtOnceAfterEachPause` (`internal/lab/ambush`).

**Cost.** Up to one Summary on each link for each pause. The six nodes that were stopped twice had 1.9 to 3.7 s before, and 0.7 to 2.5 s after, in one run each; the longer times include the second stop.

**What is left.** A node with gaps waits up to 3 s for neighbours that may still be serving it. Liars who announce what they will not serve are asked one after another, and on busy cores made a pause cost 2.9 s where it costs 0.4 s without them.
So two stalls of over a second in a minute can still break the scenario's limit. Asking all of them at once would shorten that; it changes every catching up, and was not tried.

**Found by** a test that failed once on busy cores.
