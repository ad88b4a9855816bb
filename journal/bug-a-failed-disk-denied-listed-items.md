# A node that knew that its disk had failed denied listed items (D18)

**Found by** a tester, on real processes with a full disk.

**How it showed.** A member and a follower showed `disk_error`, and for up to 7 s more answered `not_popular`, and not `stale`, of an item that all others listed.

**Cause.** A node with a failed disk wants no updates, so it seemed level with every neighbour until its last checkpoint was 9 s old.
One whose disk hung did the same: it had the update, and lists only what is synced.

**Fix.** It is stale once its disk has failed, and while an update has waited three seconds for the disk. That is as long as it may be behind a neighbour.

**Cost.** A node whose syncs take over three seconds is stale meanwhile.

**Test.** `TestAPeerWhoseDiskCannotKeepTheListDeniesNothing` in `internal/lab/ambush`.
