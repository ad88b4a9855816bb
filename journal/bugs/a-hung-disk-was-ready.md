# A node whose disk hung stayed ready (J4)

**Found by** a model that tested the operator's tools on real processes, and had not written the code.

**How it showed.** With its syncs hanging, a node took no mail, while `/v1/ready` said 200 and `tallyfold_disk_failed` was 0.

**Cause.** Only the status looked at how long a sync had been going on.

**Fix.** Both go by that too.

**Cost.** None.

**Test.** `node.TestWaitSavedAnswersInTimeWhileTheDiskHangs`.
