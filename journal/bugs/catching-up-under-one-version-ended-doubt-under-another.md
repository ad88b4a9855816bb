# Near a roster change, wiped members signed 0 for reports that they had saved (T10)

**Tests:** `TestCatchingUpUnderOneVersionEndsNoDoubtUnderAnother` and `TestMembersOfALateVersionAreNotTakenForWiped`, in `internal/lab/ambush`.

**How it showed.** Eleven of a home's twelve members came back with empty disks in a version's last epoch, and the twelfth was down. Within 3 s all signed 0.
If the twin had been down too, the tally was 0, and not stale. With no new version at hand, nobody signed.

**Cause.** A peer had one flag for having caught up on its disk. The new version's committee has other mates, and needs no catching up before it begins.
That set the flag, and the old committee's members then took each other for mates that had [merely restarted](members-signed-low-counts.md).

**Fix.** The flag, and its note in the log, are for each version. A disk with a note from before a version began has lost nothing of that version.
Without that, a version that spreads late would have every member take itself for wiped.

**Cost.** One more small record an epoch while two versions are open.

**Found by** a tester, on real processes.
