# A restored key passed for a new one, so wiped founders denied listed items (R81)

Test: `node.TestAFolderIsUnusedOnlyUntilItsFirstStart`.

**How it showed.** Five of nine real founders lost their folders. Each gave `join`, which made a new key and failed, and then put back its own key from a backup. While the other four were down, the five denied what they had all listed.

**Cause.** The file `unused` spoke for the folder, and so for whichever key was on the roster. A founder that has never run vouches for its empty list.

**Fix.** The file names the key that it was made with, and holds only while that is the folder's one key.

**Cost.** A founder with two keys at its first start counts as one that has lost its disk.

**Found by** a tester, on real processes.
