# Batches kept a slow disk behind (L45)

**Tests:** `TestADiskIsBehindSoonerOnlyWhileItsSyncsAreSlow`, in `internal/core/store`, and `TestTheSeedWithAWipedSlowDiskInAFlood`, in `internal/lab/sim`.

**How it showed.** In seed 730281 a peer with a slow disk was wiped during a flood. For as long as it fetched batches, it said "the disk is behind" about every other second: over 6 s of a minute.

**Cause.** Batches waited only once 256 KiB were unsynced. With the flood's shares and updates on top, each sync took about 2 s. An update waits for two, and is allowed 3 s.

**Fix.** After a sync of over 750 ms, batches wait from 64 KiB on.

**Not taken.** No batches at all after a slow sync: a member whose every sync is slow would never sign again.

**Cost.** A member whose syncs are slow takes fewer batches in each, so it signs and catches up later. Shares and updates alone can still outrun a disk.

**Found by** the soak.
