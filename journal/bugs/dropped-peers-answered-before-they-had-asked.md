# Dropped peers answered before they had asked for the roster, and strangers could keep it from them (D30, D36, D37)

**Found by** a tester, on real processes, attacking the fix for R52.

**How it showed.** Six of eleven peers were dropped while cut off or paused. On their return they denied a listed item for up to five seconds, some even after they had the new version.
With 64 strangers at each member they denied it for good.

**Cause.** They asked on a timer of ten seconds, and were current meanwhile. They asked as guests. And a new version did not at once end the belief in a list that was made under the old one.

**Fix.** After a start or a cut, a member asks up to eight silent neighbours as soon as it would be current, and stays stale until they have answered, or for 1.5 s.
It shows a pass, signed with a key that is on a kept roster, for which strangers hold no places. If it learns that a version already in force has dropped it, it is stale until an update from after that moment.

**Cost.** A new greeting, `tlyR`; an older member hangs up, and is asked as a guest. Up to 1.5 s more of staleness after a start or a cut, if a neighbour neither answers nor refuses. Up to eight more connections then.

**Still open** (D37, `TestPeersThatMissedAVersionAndReachNobodyWhoHasItAreStale`, marked). If none of those asked answers within 1.5 s, the peer goes on: it cannot tell them from members that are down, and while those are down it must answer. So no full fix is possible.

**What was left** (D36). A peer whose key is on none of the eight kept versions has no pass, so strangers could still keep the rosters from it, and it went on denying. 64 lying members could likewise hold the places for passes.

**Fix for that.** A member gives anyone the seal of a later version (`tlyS`), in one write that waits for nothing, so there is no place to hold. A peer asks for it when the rosters are refused or slow, and is stale until it has that version.
The seal is that of the next change of policy, if there is one, so one is always enough.

**What cannot be had.** The rosters themselves. Nothing tells such a peer from a stranger, so it gets them when a guest's place is free, as a follower does.
The marked test had asked for them among the strangers. Its successor asks that the peers stay stale meanwhile, and have the rosters afterwards.

**Cost.** A new greeting, on which an older member hangs up. A liar that has a signed version before the rest can make a peer stale until that spreads.

**Tests.** `TestPeersThatStrangersKeepFromTheRostersAreStale`, `TestStrangersKeepNoPeerFromTheRosters`, `TestAMemberThatWasAwayIsStaleUntilItHasAskedForRosters` and `TestAPeerThatLearnsLateOfItsDropIsStaleUntilTheNextUpdate` in `internal/node`;
`TestOnlyAPeersOwnPassGetsPastAFullHouse` in `internal/node/link`; `TestOneSealProvesThatThereIsALaterVersion` in `internal/network/roster`.
