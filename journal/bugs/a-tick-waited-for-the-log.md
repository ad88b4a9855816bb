# A tick waited for a line of the log (L100)

**How it showed.** It did not. It was found by reading what a tick can wait for, in search of [L70](the-growth-test-failed-in-ci.md).

**Cause.** A tick logs each new epoch, and each change of staleness, while it holds the node's lock. If nobody reads the node's standard error, or its file is on a disk that stalls, the ticks stop, and so do the calls that need the lock.

**Fix.** The ticks' lines are written by another goroutine. Up to 64 wait, and further ones are dropped.

**Test.** `TestANodeStaysCurrentWhileItsLogLinesCannotBeWritten` (`internal/node`), which fails without the fix.

**A wrong guess** was that this is L70. Seven nodes of 958722a, with logs and data on a disk that was frozen twelve times for 2 s, were never stale. An epoch is logged just after a sync, and so just after a stall.
