# Setting its modes or its owner again makes an authority's folder seem a copy (R97)

**Test:** `TestAFolderWhoseModesAreSetAgainIsNoCopy`, in `internal/authority/service`; and `TestAWitnessThatWasMovedAwayAndBackShowsACopy`.

**How it showed.** Two of four real authorities had `chown -R` to the same user, as a start script may give, and were restarted. They waited for each other until one had `authority resume`. No answer is wrong.

**Cause.** That changes the witness's time, which is excused only [with another owner](restored-authorities-vouched-for-each-other.md).

**Not chosen.** Since [the witness is a folder](a-backup-by-hard-links-passed-for-the-original.md), go by its time of birth alone.
That trades a wait for a fork: files that were moved aside with `mv`, while a copy ran in their place, would pass when they were moved back after a reboot.

To excuse it only when the memo matches would still pass files whose copy ran on another machine, and would not help after a reboot.

**Fix.** A move changes the time at which the authority's folder was modified, and `chmod` and `chown` do not. While it runs, and as it stops, the service sets the votes' time of modification to the folder's. If the two are still equal, and the witness is the very one, its new time is excused.
An authority still waits if both happen while it is stopped: a `chown -R`, and a file added to its folder or replaced there, as some editors do with `authority.toml`.
That is U36. Files that were moved aside and back, under a start script that gives `chown -R`, leave the same times, and to pass those risks a fork. So the wait stays.

**Found by** a tester of the fix for R90.

**A member has the same fault** where it has no memo, as a model that tested the fixes read in the code. `chown -R` leaves its mark just as a backup that was copied over it with `cp -p`, and to pass that risks a low count. No fix was tried.
`mark.TestANewOwnerIsNoRestoreThoughThereIsNoMemo` is expected to fail.
