# After a reseed, a member that was away vouches for its old committee (J103)

**Open.** `window.TestAKeeperThatWasAwayDoesNotVouchForItsOldCommitteeAfterAReseed` is expected to fail.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** One of 54 members, in four committees, stops. A relay saves 60 reports. The rest of that member's committee, and one other committee, lose their disks, and are down while a reseed begins. All start again. Three of the 60 tallies are then 0, and not stale. The test's steps give no low count if that member loses its disk too.

**Cause, by reading.** `judgeAbsence` looks only at the mates of the version in force, and one of those has its past. So `hasEldersPast` is true for the member that was away. It strikes its old committee off the unheard elders, and its partners take its word in `hearPartner`. But it never had what that committee saved meanwhile.

**No fix was tried.** A member could have its elder's past only if it was level under that version until about its end. That might also close [J100](a-version-hides-a-loss-from-absent-members.md).

[A new rule for absences](../judging-absences.md) was tried, and undone.
