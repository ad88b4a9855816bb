# A passing read error lost accepted mail (D71, D86)

Tests: `node.TestAFailedReadLosesNothingInSilence`, and the end of the reporter's transcript `spool.txt`.

**How it showed.** For 5 s reads of one real node's log failed with `EIO`, while it confirmed 1,500 claims. They were all sent again, and still 999 were never listed. Nothing was logged, and a saved report was 404 meanwhile.

**Cause.** The core cannot tell a failed read from changed bytes, and gives the record up in both cases. It still remembered having the report, so the client's repeat was dropped too.

**Fix.** The daemon waits for such a read, so the core sees only a pause. After 30 s it gives up, and the disk counts as failed: 507 and `stale` until a restart, which keeps all that can be read.
A report whose bytes have really changed can be sent again.

**On the way** (D86, found by the promise check). A tally waited as long as the read did, and not 3 s. It now answers `stale`. Test: `TestATallyDoesNotWaitForADiskThatFailsReads`.

**Cost.** The node stands still while reads fail. One that meets a bad sector needs a restart, where it used to lose the sector's records in silence.

**Found by** a tester, on real processes.
