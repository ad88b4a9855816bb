# Members that lost their rings vouch for others' denials (Y68)

**Found by** a model that tested the fix of [B5](going-back-a-release-lost-the-ring.md) on real processes, and had not written it.

**How it showed.** Five members showed a listing, crashed, and all lost `ring.v1`. They said `stale` of it, but a new follower denied it, and so did a member that had been stopped before it. If the files were left with no bytes, all denied it.

**Cause.** Such members still vote, and a head that every member signs is firm. And a ring counts as lost only if its name is gone.

**Fix.** Until such a member is sound, it votes only for bare heads. A ring counts as lost if nothing can be read from it, and the log is too short for its mark.

**Cost.** If most members restart and one has lost its ring, unlisted mail is `stale` for four epochs, as if that one had stayed away. It cannot know how many others have lost theirs.

**What is left.** A listing that was only in those rings is still on no disk. A ring that has lost only some of its records is taken for an older backup.

**Tests.** `ambush.TestMembersThatLostTheirRingsVouchForNobodyWhoWasAway` and `wal.TestAnEmptiedRingIsNoRing`. The finder's script passes in all three modes, and so does its control.
