# A node that knew that its disk had failed denied listed items (D18)

**Found by** a tester, on real processes with a full disk.

**How it showed.** A member and a follower showed `disk_error`, and for up to 7 s more answered `not_popular`, and not `stale`, of an item that all others listed.

**Cause.** A node with a failed disk wants no updates, so it seemed level with every neighbour until its last checkpoint was 9 s old.
One whose disk hung did the same: it had the update, and lists only what is synced.

**Fix.** It is stale once its disk has failed, and while an update has waited three seconds for the disk. That is as long as it may be behind a neighbour.

**Cost.** A node with a slow disk is stale much of the time, and that begins at syncs of one second, not three.
One node of eight had each sync delayed for 20 s, and was polled from the listing of each new item until it listed that too. So these are shares of those polls, not of all time.
Before is `a2d8794` and after is `46db6a6`, one run each on a busy machine; a second figure in a cell is a tester's separate run.

| a sync takes | stale polls before | after | longest denial before | after |
|---|--:|--:|--:|--:|
| 1 s | 0 of 313 | 78 of 342; 16 of 312 | 3.5 s | 3.0 s |
| 2 s | 72 of 393 | 269 of 368; 315 of 419 | 7.9 s | 3.0 s |
| 2.5 s | 144 of 402 | 286 of 349; 342 of 389 | 6.9 s | 3.0 s |

**Test.** `TestAPeerWhoseDiskCannotKeepTheListDeniesNothing` in `internal/lab/ambush`.

**Attacked.** It held, with syncs that hung and syncs that failed. The tester found the cost understated; it is now as measured.
