# A typo brought back an allow entry that was revoked (M54)

**Found by** a tester who attacked the fix for M30, on real processes.

**How it showed.** The list's only entry was commented out, by a rename. A bad line ten seconds later put it back in force.

**Cause.** A file with no entries was taken for one that had been truncated, though it had comments.

**Fix.** A new file with any text in it replaces the list at once, and the old one is forgotten.

**Cost.** None known. A new file of no bytes is still taken for the start of a rewrite.

**Test.** `TestABadLineBringsBackNoEntryThatARenamedFileCommentedOut` in `internal/mail/allow`.
