# After a failed sync, the log took unwritten records for durable (D13, K10)

**How it showed.** On the model of a disk: a sync fails and the file is not cut back, because the cut fails too, the process dies, or the sync was that of a start.
The next start replays the batch, and a member would sign for it. After a power cut it is gone.

**Cause.** Linux marks pages clean when it has failed to write them. Reads still show them, and the next sync succeeds. Replay read first and synced afterwards.

**Fix.** Replay syncs each file, drops its cached pages with `posix_fadvise`, and only then reads. What it sees is what the disk has; the lost batch reads as zeros, and is cut off as torn. `memfs` now models that too.

**Tests.** `TestWhatIsReplayedAfterAFailedStartIsDurable`, `TestWhatReplayShowsAfterAFailedSyncIsDurable` (`internal/node/wal`). Both use the model; no real disk was made to fail.

**Cost.** Each start reads its log from the disk, even when it was in the cache. Systems other than Linux have no such call, and keep the hole.

**Attacked.** Without the eviction both tests fail, and the model loses only what a crash would. It held. A read error at a start was [another bug](a-bad-sector-stopped-a-start.md).

**Found by** a review of `2365766`.
