# `keygen` still overwrote three kinds of settings (D35)

**Found by** a tester, on real processes, attacking the fix for R53.

**How it showed.** In a folder with no key it wrote the defaults over an authority's settings, a follower's, and a member's that had a mistake. That ended the approval of applicants, or opened the API.

**Cause.** It kept only a member's settings that it could read.

**Fix.** It writes the defaults only where there is no file. A follower's settings become a member's, as with `join`. It refuses a file with a mistake, and an authority's that names another address.

**Cost.** In those two cases the operator must mend the file first.

**Test.** `TestANewKeyLeavesSettingsOfEveryKind` in `internal/cli`.
