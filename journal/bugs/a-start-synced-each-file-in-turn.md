# A starting node listened, but did not answer (U17)

**Found by** a model that tried the journal's suspects on real processes, and had not written the code.

**How it showed.** With syncs of 0.2 s, calls waited 5 to 6 s after a restart, though the log had only 100 reports.

**Cause.** The start synced each file of the log in turn, and a window makes up to 28.

**Fix.** They are synced at once. Calls still wait while the log is read, since mail that is refused comes again with a later stamp.

**Cost.** None.

**Test.** `wal.TestAStartWaitsForASlowDiskOnceForAllFiles`.
