# A new home that was wiped before its first epoch signed 0 for drawn claims that it had saved (T17)

**Test:** `TestANewHomeThatIsWipedBeforeItsFirstEpochSignsNoLowCount`, in `internal/lab/ambush`.

**How it showed.** Claims of a version's last epoch were saved by their home under the next. Still in that epoch, eleven of it came back with empty disks, and the twelfth was down.
In the next epoch all eleven signed 0. The tally's own count was 1, from the old committees.

**Cause.** A member took its version's first epoch for the first in which it [could have lost anything](catching-up-under-one-version-ended-doubt-under-another.md). Where either version draws, holders get receipts an epoch sooner.

**Fix.** There, a peer that has started in that earlier epoch or since, on a disk with no note from before it, must catch up under the new version (`Peer.mayHaveSavedEarly`).
To move the first epoch for every member would have each such roster change need a catch-up.

**Cost.** A newcomer that starts in that epoch may look the same. If half of a committee do, they sign no tally of the version's first epoch.

**Found by** a tester of the fix for T10, on real processes.
