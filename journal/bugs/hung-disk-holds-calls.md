# While the disk hung, calls never ended, and lookups were then refused (D9)

**How it showed.** With `fsync` hanging, `?wait=saved` had no answer in 40 s. With `unlink` hanging, `/v1/ready`, `/v1/status` and `/metrics` timed out, and after 4,100 calls whose clients had left, lookups got 429.

**Cause.** The wait for the disk had no limit. The tick deleted and read files under the lock that most calls need. And lookups shared their 4,096 places with the calls that were stuck.

**Fix.** An observation waits 30 s at most, then gets 429. Old files are deleted beside the ticks. Lookups are counted apart, and the other calls can take only four fifths of the connections.
A tick still reads the log, and must wait for that: a read that gave up would look like a lost report. So each call that needs the machine runs in a goroutine of its own, and its client is told after 10 s that the node is held up.
Once the status could be read, it blamed the juries; it now names a sync that has not ended.

**Tests.** `TestWaitSavedAnswersInTimeWhileTheDiskHangs`, `TestTicksGoOnWhileAnOldFileIsBeingDeleted` (`internal/node`); `TestCallsEndAndLookupsAreAnsweredWhileATickHangs` (`api`).

**Cost.** A goroutine for each call but lookups. A call that was given up on may still take effect when the disk is back, which does no harm: each can be repeated.

**Attacked.** Each half was undone, and its test failed. The test of `wait=saved` took any answer, even `saved`; it now wants the 429. A hung read does stop the ticks: the node is then stale, and says so.

**Found by** a review of `2365766`.
