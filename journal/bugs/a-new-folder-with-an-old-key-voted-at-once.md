# An authority's new folder, given its old key, voted at once (D77)

**How it showed.** By reading, and then in a test. An operator whose disk is lost has `keygen` make a folder, and replaces its key with the old one from a backup. The authority then voted at once, with no record of its earlier votes, and a lone one could sign a second roster of the same number.

**Cause.** `keygen` marks a new folder as having lost no votes. That is true only of the key that it makes.

**Fix.** The mark names that key. With any other the folder is [a copy](old-disk-forked-the-roster.md): it hears the other authorities first, and a lone one waits for `authority resume`.

**Test.** `TestANewFolderWithAnOldKeyIsTakenForACopy`, in `internal/authority/service`.

**Cost.** If `keygen` is killed between the settings and the key, and is given again, the folder is taken for a copy too. Folders made earlier name no key.

**Found by** reading the code.
