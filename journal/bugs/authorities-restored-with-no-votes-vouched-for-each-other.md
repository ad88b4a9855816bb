# Authorities that were restored with no votes vouched for each other (R94)

**Test:** `TestAuthoritiesThatAreRestoredWithNoVotesDoNotVouchForEachOther`, in `internal/authority/service`.

**How it showed.** Four real authorities signed version 2. Each was restored from a backup of its key, `signed/` and settings alone, and given version 1 by `install`. Each logged that it was a copy, and a second later they signed another version 2.

**Cause.** [The fix for R80](restored-authorities-vouched-for-each-other.md) excused a folder with no votes, as one that had never run. So each told the others that it was intact.

**Fix.** That exception is gone. A founder's folder from `keygen` has votes, and needs none.
To excuse only a folder with nothing in `signed/` would let backups of the key and settings through.

**Cost.** Authorities that have signed offline, and start services with settings written by hand, look the same. All but one must give `authority resume`, once.
So must those that are upgraded together from a program that kept no witness.

**Found by** a tester, on real processes.
