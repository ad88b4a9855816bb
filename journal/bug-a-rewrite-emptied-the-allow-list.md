# A slow rewrite emptied the allow list, and some replacements were never read (M30, M31)

**Found by** a tester who attacked the fix for M19, on real processes.

**How it showed.** `generate > allow.txt` took 0.6 s and wrote a typo. Allowed mail was marked until that was mended (M30). A new file of the same size and date was ignored (M31).

**Cause.** The timer took the truncated file for a good, empty list, and kept that as the last good one. And a file's version was only its size and date.

**Fix.** An empty file takes effect at the second look. If a bad line follows it within a minute, the list from before it is back in force. The version has the inode and the time of the last change too.

**Cost.** Emptying the list takes up to 0.8 s. While a slower rewrite lasts, the list is what the file has so far, and that is kept if it has entries and the typo comes later: nothing tells it from an edit. The guide says to rename a new file into place.

**Test.** `TestASlowRewriteWithABadLineLeavesTheOldList` and `TestAReplacementOfTheSameSizeAndDateIsRead` in `internal/mail/allow`.
