# An old ring overwrote newer records (B6)

**Found by** a model that tested backups, restores and upgrades on real processes, and had not written the code.

**How it showed.** After a crash of 32c8f12, 958722a ran in the same folders and saved more. After the next upgrade all five denied its listing, and a current tally was 0 for three saved reports.

**Cause.** 958722a wrote on from the ends of the files, and left the ring. The start laid the ring's bytes over those records, as it must over a hole.

**Fix.** Where a file has an intact record and the ring has other bytes, the file wins, and the log counts as damaged, so the node catches up.
The report suggested appending the ring's records instead. They are of another history, in which later records refer to earlier ones, so they are left out. 958722a had already run without them.

**Cost.** A start reads what the ring covers once more: 1 MiB at most.

**Test.** `wal.TestAnOldRingOverwritesNoNewerRecord`.
