# A node that started with old rosters skipped most of its log (S21)

**Test:** `TestALogIsReadOnceItsRosterVersionHasCome` in `internal/lab/ambush`.

**Found by** a tester, on real processes.

**How it showed.** A node's `rosters/` was restored from a copy that was one version old, beside its own `data/`. It fetched the version within a second and was ready, but answered 404 for reports that it had called saved, and never sent those that were only on its disk.
In the test a home and its twin do the same, and a saved report is in no tally.

**Cause.** A start skipped every record of a version that it lacked, or had no key for, and nothing read them later.

**Fix.** The start notes where those records are, and the peer reads them as it takes its seat under that version, before any role acts (`Peer.replayUnread`).
Its own reports are [shelved](mail-taken-across-missed-versions-was-lost.md) too, in case that never happens.

**Cost.** Sixteen bytes for each such record, until then or until its epoch is dropped. That one tick takes about as long as a start.
