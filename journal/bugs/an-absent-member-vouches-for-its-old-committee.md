# After a reseed, a member that was away vouches for its old committee (J103)

**Fixed.** `window.TestAKeeperThatWasAwayDoesNotVouchForItsOldCommitteeAfterAReseed` shows it.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** One of 54 members, in four committees, stops. A relay saves 60 reports. The rest of that member's committee, and one other committee, lose their disks, and are down while a reseed begins. All start again. Three of the 60 tallies are then 0, and not stale. The test's steps give no low count if that member loses its disk too.

**Cause, by reading.** `judgeAbsence` looks only at the mates of the version in force, and one of those has its past. So `hasEldersPast` is true for the member that was away. It strikes its old committee off the unheard elders, and its partners take its word in `hearPartner`. But it never had what that committee saved meanwhile.

**Fix** (`window/absence.go`). The log notes the last epoch in which the peer was caught up. One that missed the end of the last version does not tell partners that it has caught up, and an elder is heard only from one that does.
That ends once most of the old mates among its partners show that they have the elder's past, or once another member has spoken for the elder. So a committee that was only away is still heard when it returns.
On real processes, ten of the 60 tallies are now stale, and none is low.

**Rejected on paper.** To deny the elder's past to all who missed its end. A network that was down over a reseed would have no tallies for a window.

**Cost.** A number in the log's note. Meanwhile such a member gives no wiped mate the past.

**Its limit, by reading.** A keeper has only some of its old mates as partners. Two that were both away can bear each other out, if they are most of those. No run has shown that.
