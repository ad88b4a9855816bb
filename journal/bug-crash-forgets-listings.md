# Remembered listings were lost in a crash (N17)

**How it showed.** By reading, and then in a test. Notes are written once an epoch. Those that a crash loses are of listings that the log still has, and the next start did note them again,
but only in memory, for up to another epoch, and only if it had loaded its files before the listings lapsed. Meanwhile it deleted the old logs. So a slow load, or a second crash, lost them for good.
Until the load ended, lookups also missed what was in the files.

**Fix.** A start loads the files, notes the list as the log has left it, and writes that, before the first tick, the first deletion and the first answer.
A sync for each listing is then not needed: the log is that sync.

**Test.** `TestListingsThatACrashLeftInTheLogAreRememberedBeforeAnythingElse` (`internal/node`).

**Cost.** A start waits while up to 256 MiB are read and 16 MiB written.

**Still open** (`TestAListingIsRememberedByANodeThatWasDownForIt`, marked). A node remembers only what it saw, as the guide says: not what was listed and lapsed while it was down, nor what went with a lost disk. Fetching those from peers would
need a week of certificates kept and served, or else any liar could plant a memory.

**Attacked.** Without the write at the start the test fails. The fix held; the open half was reproduced on five nodes, and no fix for it was tried.
