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
We tried to excuse it while the memo matches. `TestNewModesAndNewSettingsMakeNoCopy` then passed, and `TestAWitnessThatWasMovedAwayAndBackShowsACopy` failed.

**Found by** a tester of the fix for R90.

## A member had the same fault (U48, once part of U36)

**Found by** a model that tested the fixes, in the code. Where there is no memo, as after a reboot, `chown -R` left a member's mark just as a backup does that was copied over it with `cp -p`.

**Fix.** A node that stops writes its last mark in a new file, and names that file's inode and time of birth in it. Its next run moves to another file first. So a mark that is in the file that it names is the last, whatever its times.

**Cost.** One more small file is written and synced at each start and stop. A power cut in the midst of that makes the folder seem a backup. A file system with no times of birth gains nothing.

**What is left.** A power cut, or a run of 32c8f12, leaves no such mark. A new file every ten seconds would pass a backup from the last ten, and one for every sync of the log would double the syncs.

**Tests.** `mark.TestAfterAStopANewOwnerIsToldFromABackup`. `TestANewOwnerIsNoRestoreThoughThereIsNoMemo` is expected to fail.
