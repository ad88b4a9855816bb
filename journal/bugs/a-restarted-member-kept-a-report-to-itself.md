# A restarted member kept a saved report to itself (S14)

**Test:** `TestARestartedMemberBatchesWhatItsPathHadBrought` in `internal/lab/ambush`.

**How it showed.** Liars who held a home gave a receipt, and the holder died. One honest member had the report, and restarted before its turn to batch. Ten seconds later it died too. The report was in no tally, and its item was not listed.

**Cause.** The queue for batches is in memory. A start read the report back from the log, but never queued it, so no mate was given it.

**Fix.** After a start a member queues all reports of open epochs that are in no batch (`enqueueLeftovers` in `member/batch.go`). Mates that are down then fetch the batch later.

**Cost.** The log does not say which reports came on its path, so it also batches those that mates had shared and nobody batched. The usual limits on batches hold.

**Found by** a developer who was mending or attacking the code beside it.
