# A switch to streams that was not made

## The problem

[The plane of streams](streams.md) was built beside the old one, behind a build tag. The rule was to switch once it passed every fault test that the old one passed, and to delete the old one in that commit.
At `116c0ad5` twelve simulations and three tests on real processes failed under the tag, and two ambushes were marked. Most of [those gaps](bugs/two-gaps-in-the-plane-of-streams.md) were then closed, with both planes in the tree.

**The rule is not yet met, so the old plane is still the default.** The switch is ready as [a patch](trials/the-switch), and all that this entry says of changes is about that patch.

## What stands in the way

These failed under streams, with the patch or under the tag, at about `c298dc54`. The old plane passes the last three, and the first as it was.

| test | how it fails |
|---|---|
| `sim.TestARosterChangeMakesNoBurstOfWork` | Traffic is 9.8 times the calm's for 2 s, where the test allows twice. [A replacement](what-a-version-moves.md) gives each peer only twice its calm CPU and line, and does not bound the burst. Three runs of that had 0, 0 and 1 violations: a peer was stale for 7.5 s. The old plane had 2 in one run |
| `sim.TestTheSeedWithAFloodOnThinLines` | One peer is stale for 5.9 s in a minute, where 5 are allowed. The test takes eight minutes |
| `e2e.TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget` | It passed its limit of 112 MiB, on a busy machine. It had peaked at 104 and 105 before the changes for floods |
| the planted bug "a jury takes junk and real mail in the order of their coming" | It is not caught, since [little junk now reaches a jury](junk.md) |

That list may be short. The last run of everything with the patch was ended after about a dozen simulations and ambushes, and before the scenarios, the upgrade and the roster changes on real processes. L130 is open in both planes, and keeps its mark.

A model that had not written the plane found no lost data and no wrong answer that only it has: see [that check](promise-check-of-streams.md).

**What went wrong.** Three authors changed the plane at once, and each ran only its own scenes. The first run of nearly all simulations together failed nine, of which six had passed before that work. Those scenes are chaotic, and the rules for refusing mail were tuned on them, so every later change could flip one.
One run of the simulations takes over 8,000 core-seconds under streams, and the machine was shared. They should be run together after each change, and their margins widened, before anything else is built.

## What running everything found

CI had run only the ambushes and the plane's own tests under the tag. Running the rest, on a branch with the old plane deleted, found these:

| what | change in the patch |
|---|---|
| The shelves' budget was 64 GiB on any disk, and nothing showed how full it was | It is half of the room on the disk at the start, from 1 to 64 GiB. `status` warns from half of it on, and a metric has the share |
| `formats.json` did not name the shelves | It does, so that an earlier release refuses the folder by name |
| Two tests of tallies read the old plane's questions, and so attacked nothing under the tag | They are ported, and one now counts its replays |
| Nothing set the pace that neighbours ask for, so three rules that read it were off | They are deleted, with the heartbeat's byte |
| Streams had borrowed the old kinds' names. So liars could have pages and credit routed and carried, and metrics called an Ask a retry | The kinds have their own names, and those of streams are never routed |
| A test of hosted liars read a metric by an old kind's name | It reads the new one. That was not run again |
| Half of the liars' false summaries named a topic that no longer existed | All name the updates |

## Tests that the patch changes

| test | what it asked | now |
|---|---|---|
| branches of ambushes under `oldPlane` | set-ups that only the old plane could meet | The branch that ran under the tag is the test |
| `peer.TestOldTalliesCannotBeReplayed`, `TestAnAlteredQuestionGetsNobodyBanned` | as named | The same limits, with this plane's messages |
| `window.TestAReportBeyondItsShareAwaitsThoseThatCameWithIt` (S210) | as named | `ambush.TestABusyRelaysCopyAwaitsThoseThatCameWithIt`, on whole peers with full disks |
| `window.TestKeepersCatchUpAfterASlowRebootWhileTwoAreAway` (J44) | marked | Gone with its package. J44 keeps its ambush |
| `change.TestAWindowOutlastsItsVote`, `TestNoVoteForAnotherSizeCutsTheWindow`, `cli/testdata/window.txtar`, `health.TestFindings` | a window that does not fit is refused, or warned of | The same, with enough mail that it does not fit a disk. Hops and sampling no longer rule a window out |
| `verify.TestReports` | a receipt under another version is refused | It is refused for its committee, since no report is too old |
| the planted bug "a restart forgets the log" | the checker sees it | It forgets the shelves too |
| `rules`' tests of filings | false reports are refused | They ask `Truths`. Filings are gone |
| `ambush.TestPeersWithOldDisksDenyNothingThatAnAbsentStrangerHas` | as named | Its liars no longer send a Roll, a kind that is gone |
| unit tests of the pacer, the wheel, the line, rolls, sums, arrears, and the window's garbage | their mechanisms | Gone with those |
| the planted bug "an update that no head names is taken by its hash" | its ambush fails | It does, at a later line of the same test |

A model that had not written these read them. It found no limit, seed or workload that differs from what ran under the tag, and [named the scenes that stage less](ported-tests.md) than they did in the old plane.

Spreading first proofs in a jury with no wait broke three simulations of the old plane, `TestAJuryIsNarrowAgainSoonAfterACut`, `TestAFloodOfClaimsLeavesSlowPeersCurrent` and `TestASliceListsDrawnClaims`. We did not trace why, and it is now on only under streams.

Two planted bugs were no longer caught with that change, since each depended on one lucky campaign. That is mended in both planes. "The counting window is too long" had also changed only a function that streams do not count by.
