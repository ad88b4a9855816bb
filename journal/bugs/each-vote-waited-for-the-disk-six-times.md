# Each vote waited for the disk four or six times, and slow disks made no version (R93)

**Test:** `TestAVoteWaitsForTheDiskTwice`, in `internal/authority/service`.

**How it showed.** On a slow disk, the authorities of the growth test missed rounds. With 100 ms added to each sync, four with epochs of 6 s never made the first roster.

**Cause.** [A decision needs four states to be saved within one round](authorities-with-slow-disks-never-made-a-version.md), which is 2 s there. Each save synced a file and its folder for the votes, again for the witness, and again for the memo, which tests keep on the disk.

**Fix.** Only the votes and their folder are synced, and as before that is done before anyone sees them. The second sync serves for the witness too. The memo is in memory, and needs none.

Seconds to the first roster, and then to the second with one of the four down, in one run each on two shared cores:

| added to a sync | before | after |
|---|---|---|
| 50 ms | 4.8, 7.9 | 2.5, 4.2 |
| 100 ms | none in 40 | 4.7, 4.4 |
| 150 ms | none | 5.7, 9.9 |
| 200 ms | none | 25, 21 |
| 300 ms | none | none |

**Cost.** On a file system that reorders changes to one folder, a power cut in mid-save could keep the new votes without their witness. The folder is then taken for a copy, which is safe.

**Limit.** Rounds do not grow. Versions wait while a sync takes over a tenth of a round on too many authorities: 200 ms at the least, and 7 s with the default epoch.

**Found by** CI.
