# On full disks, a listing's only copy was deleted (W5)

**Found by** a model that tested storage on real processes, and had not written the code.

**How it showed.** All five disks were full for nine epochs, in which an item was listed and lapsed. The nodes stayed ready. After a restart none remembered it.

**Cause.** `Store.Save` said yes once it had *tried* to write, so the log's file was deleted. Notes beyond the 131,072 that wait in memory were dropped in silence too.

**Fix.** The log is kept until both the notes and their summaries are on disk. If memory has overflowed, it is kept until a restart has read it again. Meanwhile the node is not ready, and its status says why.

**Cost.** A full disk no longer gets room from expired epochs.

**Tests.** `remember.TestTheLogIsKeptUntilItsListingsAreOnDisk`, `node.TestANodeIsNotReadyWithoutItsPastListingsOnDisk`.
