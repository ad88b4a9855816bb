# A slow rewrite emptied the allow list, and some replacements were never read (M30, M31, M42)

**Found by** a tester who attacked the fix for M19, on real processes.

**How it showed.** `generate > allow.txt` took 0.6 s and wrote a typo. Allowed mail was marked until that was mended (M30). A new file of the same size and date was ignored (M31). After the first fix, a rewrite that had some entries before its typo left only those in force (M42).

**Cause.** The timer took the truncated file for a good, empty list, and kept that as the last good one. And a file's version was only its size and date.

**Fix.** An empty file takes effect at the second look. The node keeps the list from before a change in place, for as long as the file only grows, with no pause of a minute. A bad line puts those entries back in force, beside the last good ones. To put back only the old list would lose a good edit, as in M19. The version has the inode and the time of the last change too.

**Cost.** Emptying the list takes up to 0.8 s. While a slower rewrite lasts, the list is what the file has so far. Nothing tells that from an edit, so an entry that was removed in place is back if a bad line follows within a minute, until that is mended. The guide says to rename a new file into place.

**Test.** `TestASlowRewriteWithABadLineLeavesTheOldList`, `TestABadLineLosesNoEntryToARewriteInPlace`, `TestARewriteThatFailsEveryHourNeverLosesTheOldList`, `TestABadLineBringsBackNoEntryThatARenamedFileLacked` and `TestAReplacementOfTheSameSizeAndDateIsRead` in `internal/mail/allow`.
