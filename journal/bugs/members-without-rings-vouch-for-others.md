# Members that lost their rings vouch for others' denials (Y68)

**Open.** `TestMembersThatLostTheirRingsVouchForNobodyWhoWasAway` (internal/lab/ambush) is expected to fail.

**Found by** a model that tested the fix of [B5](going-back-a-release-lost-the-ring.md) on real processes, and had not written it.

**How it showed.** Five members showed a listing, crashed, and all lost `ring.v1`. They said `stale` of it, but a new follower denied it, and so did a member that had been stopped before it. If the files were left with no bytes, all denied it.

**Cause.** By reading: such members still vote, and a head that every member signs is firm. And a ring counts as lost only if its name is gone.

**Fix.** None has been tried.
