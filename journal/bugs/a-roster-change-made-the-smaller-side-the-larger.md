# A roster change made the smaller side of a split the larger, and it denied listings (T26, T27, T30, T31, T32, T43, T44, T45, T46, T47)

**Tests:** `TestTheSmallerSideOfASplitDeniesNothingOnceAVersionMakesItTheLarger` and `TestAVersionThatDropsALostMajorityEndsTheDoubtAtOnce`, in `internal/lab/ambush`.
T27 is fixed by [the lease](../the-lease.md), for splits of under sixteen epochs: `TestPeersThatAreCutOffFromAVersionDenyNothingThatItsNewMajorityLists`.

**How it showed.** Nine members were split five to four, and the five listed a campaign. A version then began in which two of the five had left, or two had joined beside the four.
The smaller side became current, and said `not_popular` until the heal. If the five had not got the version, both sides went on for good, and denied each other's listings.

**Cause.** A majority of one version need not meet a majority of the next. From the new version's first moment, a peer counted only its new neighbours.

**Fix.** A peer doubts its list while members who have stayed, and are most of an earlier version, are away (`Peer.oldMajorityIsAway`). That lasts until it has once been level with half of that version, or the last entry that they may certify has expired.
Those who have left count as away too, for four epochs, if the old version's updates stopped after the new one must have been made. It still lists, and answers `popular`.
A version that is made during an outage, and drops the absent, revives the network as soon as before.

**On the way,** found by a tester of this fix. A peer forgot at a restart that it had been level, and after growth was stale for 15 epochs if most founders were down (T30). And one with an empty disk on the smaller side believed its doubting neighbours (T31).
Now a peer in this doubt does not vouch, and one that starts under a version takes the word of those that do. Tests: `TestAPeerThatRestartsAfterGrowthTakesItsNeighboursWord`, `TestAnEmptyDiskOnTheSmallerSideOfASplitSharesTheDoubt`.
A cut in the last seconds before the version passed unnoticed, as the five still seemed level at its start (T32). Only being level 4.5 s into the version now counts for good: `TestACutJustBeforeAVersionIsNoticedAfterIt`.
One of the five that came back with an empty disk counted as present, and so ended the doubt of all (T43). Now only those count that are sure to have lost nothing.
That was not enough where two leave: with that disk the old jury was a majority again, and its updates hid that it had stopped. A peer now remembers the stop while any who has stayed is away.
Tests: `TestAnEmptyDiskDoesNotEndTheDoubtOfTheSmallerSideOfASplit`, and `TestAPowerCutJustAfterAVersionLeavesNoDoubtOnceAllAreBack` for the cost.
The same tester then had that disk return before the version began (T44). The old jury never stopped, the version ended the doubt, and words from before it made the empty disk sure. Newcomers had not doubted at all.
Now a doubt that is open as a version begins counts as a stop, no word makes a peer sure while its old majority is away, and a newcomer looks for that majority before its version too: `TestADoubtThatIsOpenAsAVersionBeginsOutlastsIt`.
So a version that drops a lost majority ends the doubt at once only if all who stay are there.
Where some left and others joined, the newcomers still denied the item, since leavers are not their neighbours (T45, found by a tester of that fix; the same test). Members who doubt now tell newcomers so.
These rules cost time while some member is away (T46, open, the same tester: `TestASecondVersionMakesNoElderDoubtWhileNewcomersDo`). Unsure members count as away, so all doubt for up to four epochs if a version begins while
the unsure and the absent are most of the one before: after growth, or a few restarts. A member that is cut off as a version begins that many leave does so alone. To count the unsure as present is T43 again.
If the five lose their majority by leaving, such a cut still goes unnoticed. The four then see just what they would after any version that most members leave, as in [A28](the-larger-side-denies-what-the-smaller-listed-early-in-a-split.md).

**Cost.** If most peers restart together within 15 epochs of a version, while most of the one before are away, they say `stale` of unlisted items for the rest of that time.
 A network that is revived by admitting members, without dropping a lost majority, says `stale` of unlisted items for 15 epochs.
So does one for four epochs, if most of the old version's members restart as the new one begins while any member is away; or if it stops just before a version that most members leave, or that leaves most away.

**Still open (T47).** If all the absent leave, and the one who stays returns with an empty disk, the doubt ends as the version begins: `TestADoubtOutlastsAVersionThatAllTheAbsentLeave`.
The empty disk sees all who are now members, and so is sure. We tried not to let that count while some have left. The test then passed, but a version that drops a lost majority no longer ended the doubt at once.
With the rule only where the old version had updates in its last two epochs, both passed. But a peer that learns late that most have left was then stale (`TestAPeerWithAnOldRosterDoesNotKeepWhatFormerMembersList`), so it was taken out. A narrower rule may exist.

**What was left (T27).** The five see just what they would if the four were down and no version had been made, and must then answer. So they deny what the rest list, as in [D37](dropped-peers-answered-before-they-had-asked.md).
The rest could refuse to list, but they see just what they would if the five were gone for good, and then no version could revive a network.
For the same reason the rest deny the five's listings if the version drops some of those and begins three epochs or more into the cut. They also do so once their 15 epochs of doubt are over, if the split lasts that long. A follower [shares its hosts' doubt](a-follower-denied-what-its-hosts-doubted.md).

**Found by** a tester, on real processes.

## Since then

T46 and T47 are **fixed** by [closing heads](../heads.md), which replace all the rules above.
