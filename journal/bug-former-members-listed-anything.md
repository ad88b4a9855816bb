# Former members could list anything for twelve epochs (A13)

**Narrowed.**

**How it showed.** A version dropped 9 of 17 peers. Six epochs later those nine signed an update as the old jury, and every member
listed a stamped item with a million holders. It had none, and the roster in force had one liar.

**Cause.** An old version's juries may sign for twelve epochs, in case the new one spreads late. The bound of a third holds only
among those on the roster, and the keys of those who left may be anyone's.

**Fix.** A certificate needs its majority without the keys that the version governing its epoch has dropped or replaced
(`rules.SignedByMembers`). Members, followers and `verify` all check that. It rests on the rosters alone, so a wiped peer judges as any
other does. A proposer leaves such votes out.

An honest update can have such a vote, if its proposer lacked the new version. So it is refused without blame, and not dismissed:
if most neighbours have it, the peer is behind them, and stale, until a checkpoint names it. Then it takes it.

**What failed.** Dismissing the updates of juries that have retired left three epochs open, and a wiped peer cannot tell who has retired.
Merely ignoring the update struck out the neighbour's offer too, so a follower was current without it. Now that neighbour is doubted.
With half of a jury holding such an update, neither half would vote for the other's checkpoints, and everyone was stale. So no juror insists on it.

**What remains.** Former members can still sign for an epoch in which they were members, until its listings lapse three epochs later.
That takes a majority of a jury of that time, which is more than a third of that roster. And **this is still open**: a peer that starts with the old roster takes
their update before it hears of the new version, and keeps it until it lapses (`TestAPeerWithAnOldRosterDoesNotKeepWhatFormerMembersList`, expected to fail).
Dropping such updates when the version comes would also lose the honest listings of a version that spread late.

**Tests.** `TestFormerMembersCannotListAnything` (internal/core/peer), `TestAFormerMembersVoteListsNothing` (internal/follower),
`TestAVoteCountsOnlyWhileItsKeyIsOnTheRoster` (internal/verify), `TestAnUpdateThatALateVersionDisputesStopsNobody` (internal/lab/ambush).

**Cost.** If a version drops a running juror, and is late at about half of the peers, the other half can be stale for up to four epochs.
