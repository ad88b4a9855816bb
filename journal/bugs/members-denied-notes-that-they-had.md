# Members signed pages that lacked notes which they had (D32)

**Found by** a tester, on real processes, attacking the fix for N17.

**How it showed.** Six members had their disks replaced in turn, each once the last remembered everything again. The fourth got nothing back.

**Cause.** A page left out the notes that were not on disk yet, since their items were still listed. Fetched ones are not. A page also left out a file that could not be read.

**Fix.** A page includes the notes in memory. A member gives none while it has a file that it cannot read, notes that it is holding back, or no room for more; it then counts as unheard.

**What was left.** A member that is itself fetching answers with what it has. If it refused, all would wait for each other after an outage, and whatever it may yet learn, enough others can tell.

**Cost.** Each page walks the notes in memory, at most 131,072.

**Tests.** `TestNotesAreGivenBeforeTheyAreOnDisk` and `TestAnUnreadableFileIsNotDeniedAndIsFetchedAgainOnceDeleted` in `internal/node/remember`.
