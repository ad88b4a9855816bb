# A full disk filled an authority's log, and kept it from starting (R70, R71)

**Found by** a tester.

**How it showed.** An authority with a full disk logged an error at every poll (R70). Restarted meanwhile, it exited (R71).

**Cause.** An error is logged only if it differs from the last, but each named another temporary file. And at its start an authority writes its newly dated address to `authorities.json`, and took any failure for fatal.

**Fix.** A failed write names the file that was meant. A write that fails at the start is logged, as it is later. Votes that cannot be read still stop it.

**Cost.** Addresses that could not be written are in memory only, until one next changes.

**Test.** `TestADiskThatRefusesWritesGivesTheSameErrorAtEveryStep` and `TestAnAuthorityStartsThoughItsDiskRefusesWrites` in `internal/authority/service`.
