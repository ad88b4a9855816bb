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
if most neighbours have it, the peer is behind them, and says `stale` of all that it does not list, until a checkpoint names it, or enough of its own jurors have sent it to make up the majority.

A peer with an old roster cannot tell, and takes it. When the version comes, it takes the entries off its list and doubts their items,
until an undisputed checkpoint leads to the update. So a forgery is not affirmed, and a true listing is not denied.

**What failed.** Dismissing the updates of juries that have retired left three epochs open, and a wiped peer cannot tell who has retired.
Merely ignoring the update struck out the neighbour's offer too, so a follower was current without it. Now that neighbour is doubted.
With half of a jury holding such an update, neither half would vote for the other's checkpoints, and everyone was stale. So no juror insists on it.

**What remains.** Former members can still sign for an epoch in which they were members, until its listings lapse three epochs later.
That takes a majority of a jury of that time, which is more than a third of that roster. A peer that hears only former members and liars never learns of the version.
If it is current under its old roster when it takes a forgery, it remembers that for a week; a stale one waits before it takes notes.

**Tests.** `TestFormerMembersCannotListAnything` (internal/core/peer), `TestAFormerMembersVoteListsNothing` (internal/follower), `TestWhatIsWithdrawnBeforeTheNodeIsCurrentIsNotRemembered` (internal/node/remember),
`TestAVoteCountsOnlyWhileItsKeyIsOnTheRoster` (internal/verify), `TestAnUpdateThatALateVersionDisputesStopsNobody`, `TestAPeerWithAnOldRosterDoesNotKeepWhatFormerMembersList` (internal/lab/ambush).

**Attacked.** A peer with an old roster kept a forgery, also twelve epochs on and under a forged checkpoint; and a late version left half of the peers stale. Both are mended as above.

**Cost.** Where a late version drops a running juror, the items of updates with its vote are `stale` until the next checkpoint, and the peer reads its log once.
If it drops many running jurors of one jury, no checkpoint may ever name such an update. Those who refused it were then stale for up to four epochs. Now they flag what they list, and doubt the rest
(`TestADisputeThatIsNeverSettledStopsNoListing`).

**Narrowed again.** A true item of such an update is proved anew under the new version, with no new mail. But those who had refused the update went on doubting every unlisted item for four epochs, since most of their neighbours had something that they lacked.
Now a peer in that state notes the update, and doubts only its items, until they are listed. It takes the update if a checkpoint names it. Taking it at once would have been simpler, but the peer would then pass a forgery on, and vote for naming it.
Tests: `TestATrueItemOfAnUnsettledDisputeIsListedAnew`, `TestAFollowerThatIsOutvotedDoubtsOnlyTheDisputedItem`. It costs up to 4 MiB.

**No fix is possible for the rest** (`TestAnUpdateOfManyJurorsThatALateVersionDropsStopsNobody`, expected to fail). There no report of the item is left. Of the 23 present members 7 signed the update and 11 took it.
Seven liars, the former members and four peers with an old roster could show just the same of a forgery. So the item may be neither listed nor denied.

**Found by** a review of `2365766`.
