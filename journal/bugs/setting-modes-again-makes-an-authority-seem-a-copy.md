# Setting its modes or its owner again makes an authority's folder seem a copy (R97, open)

**Test:** `TestAFolderWhoseModesAreSetAgainIsNoCopy`, in `internal/authority/service`, which is expected to fail.

**How it showed.** Two of four real authorities had `chown -R` to the same user, as a start script may give, and were restarted. They waited for each other until one had `authority resume`. No answer is wrong.

**Cause.** That changes the witness's time, which is excused only [with another owner](restored-authorities-vouched-for-each-other.md).

**Left to try.** Since [the witness is a folder](a-backup-by-hard-links-passed-for-the-original.md), go by its time of birth alone.
That was not done, as it trades a wait for a fork: files that were moved aside with `mv`, while a copy ran in their place, would pass when they were moved back after a reboot.

**Found by** a tester of the fix for R90.
