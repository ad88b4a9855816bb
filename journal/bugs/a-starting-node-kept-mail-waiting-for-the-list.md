# A starting node kept mail waiting for the list (L130 e, U3): narrowed

**Found by** a model that overloaded small networks, and had not written the code. Traced by the model that made this fix.

**How it showed.** After [the earlier fix](a-holder-took-its-copy-too-late.md), `siege` among 36 nodes on one core, with two outages of 15 s, still left dozens of items unlisted.

**Cause.** We traced all 141 of two runs. The last holder of each had restarted, and none had four honest holders that confirmed it within two epochs.
A starting node answered 503 until it had caught up with the list, for up to 16 s, and its relay kept its backlog meanwhile. The epoch in which that would have counted ends 6 s after the first restart, and 15 s after the second.

**A wrong guess.** We had blamed 429s. Only 22 of those items ever met one.

**Fix.** A confirmation needs an epoch that will not go back, but no list. A starting node now confirms a batch, as `stale`, once most neighbours are in its clock's epoch, and its log has no later one. Its first epoch is then no lower.
A batch with a bad observation still gets 503, since a roster version that the node lacks may make that good.

| | never listed, as the script counts | besides, of those that overlap an outage |
|---|---|---|
| before, six runs | 37, 45, 35, 78, 53, 0 | 8, 18, 16, 12, 11, 2 |
| after, six runs | 0, 0, 0, 0, 0, 0 | 0, 0, 6, 7, 13, 3 |

The first four runs after it lacked the rule for bad observations.

**What remains.** The last column, which the script leaves out. In the 13 that we traced, the largest relay's node took its backlog 6 s or more after its start. No proof can join stamps that are two epochs apart, unless there is a window.
The core is also still full: those runs listed 0 to 307 items late, and 3% to 32% of the answers were stale in the first four.
The simulator's API still waits for the list.

**Tests.** `TestAStartingNodeConfirmsValidMailWithItsEarlyEpoch` (`internal/node/api`), `TestAPeerWithoutTheListHasAnEpochForMailIfItsNeighboursBearItsClockOut` (`internal/lab/ambush`).

**Cost.** A 200 for mail no longer shows that other calls will be answered, and that mail competes with catching up.
