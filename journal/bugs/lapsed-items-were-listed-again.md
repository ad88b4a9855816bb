# Lapsed items were listed again after restarts (Y23)

**Found by** a model that tested [late proofs](../late-proofs.md), which caused it, and had not written them.

**How it showed.** One of seven members was cut off. The rest listed 20 items, which lapsed, and then restarted in turn. After the heal all 20 were `popular` again, with their true counts.

**Cause.** The returning member had missed the listings, and the restarted jurors had forgotten them. A juror that cannot tell hears a late proof, since to refuse would lose saved reports.

**Fix.** The notes of lapsed entries are in the log, and are copied before their file is dropped. Their hash had a new key in each process, so it is now SHA-256 with a salt that is logged too.
They hold no file back and ask for no sync. So a true item can still be listed once more if most jurors lose their disks.

**Tests.** `TestRestartsInACutListNoLapsedItemAgain` (internal/lab/ambush) and `TestWhatHasLapsedOutlastsRestartsAndTheLogsFiles` (internal/core/list).

**Cost.** A new kind of record. Eight bytes for each lapsed entry are written again every four epochs, which is 32 MiB for four million.
