# A checkpoint syncs each file in turn (L300, L304)

**Open.** **Found by** a model that had not written the code, [with real nodes](../at-255bbc7b/limits.md).

**How it shows.** After a roster version, five nodes with 300 shelves and syncs of 50 ms were stale for 14 to 16 s together (L300). With syncs of a second and no version, seven were stale for up to 15 s in a minute (L304).

**Cause.** When the ring is full, the log writes and syncs every changed file, one after another, and nothing else becomes durable meanwhile. A version adds to every shelf.

**A fix** could [write all files, and then sync them together](../one-budget.md#versions-and-disks).

**Tests.** `TestACheckpointAfterAVersionIsSoonOver` and `TestACheckpointOnASlowDiskIsSoonOver` are expected to fail. They time the log's longest `Sync` in virtual time, which is 15.35 s and 7 s, against the 5 s for which a node may be stale. They run no node, and the first adds to the shelves itself, so a fix that stops a version from doing that must replace it.
Their control is `TestACheckpointOfAFewFilesIsSoonOver`.
