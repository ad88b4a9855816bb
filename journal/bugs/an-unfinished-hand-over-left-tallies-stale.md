# An unfinished hand-over left tallies stale (U234)

**Narrowed.** **Found by** a model that had not written the code, with [the window check](../promise-check-after-the-switch.md#runs-after-the-fixes)'s `handovers` among 36 nodes.

Until the members of a version have inherited, tallies rest on the word of half of each former committee. In that scene versions come every 40 s, and on five cores only the first hand-over had time to end. Three things could then leave tallies stale for a window. None made one low.

## Members were ready too soon (fixed)

Among seven, three lost `data/` as a version began, and a fourth once all were ready. Every report came back, but four had then lost their word on the last version. `ready` now waits for [the end of the hand-over](../the-end-of-a-hand-over.md).

## A committee released too soon (fixed)

It dropped its rows before slower committees had inherited them. A release now waits for that same end. Our first mend waited only for neighbours. We played the scene again after that mend, and no member had released anything, so that run says nothing of the mend. But 92% of the last 1,539 tallies were stale.

## Most of a former committee were wiped (narrowed)

We read the statements from the nodes' disks. Every `past` stood at the epoch of the wipe, which took a random third, 4 s into version 7. It had taken seven of twelve from a committee of version 6, and as many from one of version 5.
Seven can give a receipt alone, so the other five cannot vouch for them. A random third of 36 does that to one version in eleven, and the scene has four or five unfinished ones by then. So it should fail in about one run of three. Our second run failed too, again with seven of version 6.

In the version in force, such a committee takes [a bystander's word](../vouching.md#a-committee-that-has-lost-most-of-its-disks-j210). We at first left former versions alone, since a mistake there turns a stale tally into a low one. The second failure changed our mind.

| option | outcome |
|---|---|
| Take the `missed` of a former version as it was fixed | Wrong. Seven that are cut off with a holder in its last 10 s are missed by nobody. `TestACutAsAVersionEndsHidesNoLoss` then gets a low tally that is not stale |
| Take one bystander's word for each committee | Only on paper. It need not be a new mate of any of the seven. A member that is still dealing also looks as if it had lost reports, so its word would be passed over |
| **Withhold that `missed` until all new mates have greeted, and want the word of every member that has its disk** | Kept. `TestTalliesOutlastAWipeOfMostOfAFormerCommittee` passes, whether the seven are back at once or after 30 s |

Only a peer that inherits goes by that, because a Level brings the rows that were only carried too. A tally's answers do not.

On real processes, the window check's `former_committee` wipes such a third on purpose. Before the mend 66% of its last 665 tallies were stale, and after it none of 569. A third run of `handovers` held too, but we did not see whether its wipe took most of any committee.
A second run of `former_committee` held, and so did one each of `hung_handover` and `committees`, with tallies back within 26 s and 7 s.

**What remains.** A version that ended in a cut or an absence has no such word, and the scene's fourth does. The survivors cannot know what the seven saved then, and `TestTalliesOutlastAWipeAfterACutAsAVersionEnds` is expected to fail. One liar, or one member that is gone, can withhold the word too.
A Level that is taken in a version's first 5 s has no `missed` yet, and is not called for again. That needs a window that is dealt at once.

**Its price** was that J220 reached across a version's end, since new mates had 10 s to greet. That `missed` now waits instead until [the former mates have been heard](a-brief-cut-hid-a-wiped-report.md) 4 s into the next version. So a wipe in those seconds leaves no bystander either.

## More versions began than a peer keeps (fixed)

We found this by reading. A peer keeps eight rosters, and needs each former version's committees. If eight more began within one hand-over, tallies were stale for a window with no fault at all. A long window takes long to hand over, so a network that admits members one by one could have met that.

In networks of up to 4,096, the plane now remembers the last 72 versions that it has counted under. `TestTalliesOutlastManyVersionsInOneHandOver` has 24. That memory is not logged, so a member that restarts takes its mates' word, and half of them must have run throughout.
