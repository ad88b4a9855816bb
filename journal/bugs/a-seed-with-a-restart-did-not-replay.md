# A seed with a restart did not replay exactly (L46)

**Test:** `TestARestartedMemberBatchesItsOldestLeftoversFirst`, in `internal/core/member`.

**How it showed.** Seed 730281 left a peer stale for 6.0 to 7.5 s, another time in each run. Two runs were the same until 0.3 s after a member restarted.

**Cause.** A restarted member looks for the reports that nobody has batched, and took them in the order of its index. That follows a hash whose secret is drawn for each process.
`TestASeedReplaysExactly` plays both of its runs in one process, so it could not see that.

**Fix.** It takes them in the order of the log.

**Cost.** One sort for each open epoch, after a start.

**Found by** the soak.
