# The switch to streams

## The problem

[The plane of streams](streams.md) was built beside the old one, behind a build tag. The rule was to switch once it passed every fault test that the old one passed, and to delete the old one.
**Streams are now the only plane.** The core had 33,041 lines with both, and 22,093 once the old one had gone. We had aimed at 16,000.

## The first try failed

At `116c0ad5` twelve simulations and three tests on real processes failed under the tag. Most of [those gaps](bugs/two-gaps-in-the-plane-of-streams.md) were closed, but four tests still failed, so the switch waited as a patch.
Three authors had changed the plane at once, and each ran only its own scenes. The first run of nearly all simulations together failed nine, of which six had passed before that work. Those scenes are chaotic, and the rules for refusing mail were tuned on them, so every later change could flip one.

## The second

We applied the patch on a branch, ran the whole CI first, and then ran the simulations again and again beside all other work. That first run failed twelve tasks, and not four.

| test | how it failed | what mended it |
|---|---|---|
| `sim.TestARosterChangeMakesNoBurstOfWork` | Traffic was 9.8 times the calm's, where it allows twice. A weaker replacement failed too | [A paced hand-over](what-a-version-moves.md). The test is back as it was |
| `sim.TestTheSeedWithAFloodOnThinLines`, `TestThinLinesStayCurrentWhileFastPeersListAFlood` | Thin peers were stale for 5.9 and 11.7 s | [Junk yields on a link with a queue](junk-on-thin-lines.md) |
| `sim.TestLargeRelaysConfirmNoMoreThanIsListedInTime`, `TestAllThatIsConfirmedOfABurstBeyondTheHardwareIsListed` | Too little mail was taken | [Four changes to the pace and the budget](overload-in-streams.md#refusing-mail) |
| `e2e.TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget` | 114 MiB, where it allows 112 | Smaller rows, and less garbage |
| `sim.TestASliceListsDrawnClaims`, in both lengths | One of two items was not listed | The model was wrong: its twins never proved. [Its audit changed too](ported-tests.md) |
| `sim.TestOverloadedMachinesGoOnListing`, the short form | Nothing was refused or dropped | [The test](ported-tests.md): so short an overload needs neither |
| the planted bug "a jury takes junk and real mail in the order of their coming" | Little junk now reaches a jury, so it was not caught | A scene in which liars send their proofs to the jurors. With the bug it lists none of twelve campaigns, and all once the flood is taken out |
| `growth.TestSleepersOutliveTheKeptVersions` | A follower took over 6 s to show a listing. Both planes took 5.5 to 6.1 | Members tell followers of an update at once, and not with a heartbeat. A follower had the certificate after 1.3 to 1.6 s, and now with the members, after 0.4 |
| `remember.TestABusyNodeKeepsItsLogAndWritesLater` | A timed flush passed over those who waited for one, in both planes | Any flush answers them |

The work on speed then broke nine more tasks, and mending those broke two others. Several of those scenes pass by little, and two mostly by their random draws: see M240 and U240 in [the known issues](../docs/known-issues.md).

**Two things are worse than with the old plane,** and we switched all the same, since they cost time and the old plane lost confirmed mail. [After a burst](overload-in-streams.md#after-a-burst-on-real-nodes-u230) nodes refuse mail for longer, in a scene outside CI that the old plane passed in one of three runs. And 1,000 nodes with stamps [no longer fit 32 cores](../docs/performance.md#on-one-machine).

Three tests were weaker after the switch, and have their checks back. One of those [found a wrong answer](bugs/a-member-with-a-failed-disk-was-a-witness.md) at once.

## What running everything found

CI had run only the ambushes and the plane's own tests under the tag. Running the rest, on a branch with the old plane deleted, found these:

| what | change |
|---|---|
| The shelves' budget was 64 GiB on any disk, and nothing showed how full it was | It is half of the room on the disk at the start, from 1 to 64 GiB. `status` warns from half of it on, and a metric has the share |
| `formats.json` did not name the shelves | It does, so that an earlier release refuses the folder by name |
| Two tests of tallies read the old plane's questions, and so attacked nothing under the tag | They are ported, and one now counts its replays |
| Nothing set the pace that neighbours ask for, so three rules that read it were off | They are deleted, with the heartbeat's byte |
| Streams had borrowed the old kinds' names. So liars could have pages and credit routed and carried, and metrics called an Ask a retry | The kinds have their own names, and those of streams are never routed |
| A test of hosted liars read a metric by an old kind's name | It reads the new one. |
| Half of the liars' false summaries named a topic that no longer existed | All name the updates |

## Tests that the switch changed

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
| `ambush.TestPeersWithOldDisksDenyNothingThatAnAbsentStrangerHas` | as named | Its liars sent a Roll, a kind that is gone. They now say that they are sound, and vote for any head |
| unit tests of the pacer, the wheel, the line, rolls, sums, arrears, and the window's garbage | their mechanisms | Gone with those |
| the planted bug "an update that no head names is taken by its hash" | its ambush fails | It does, at a later line of the same test |

A model that had not written these read them. It found no limit, seed or workload that differs from what ran under the tag, and [named the scenes that stage less](ported-tests.md) than they did in the old plane.

Spreading first proofs in a jury with no wait broke three simulations of the old plane, `TestAJuryIsNarrowAgainSoonAfterACut`, `TestAFloodOfClaimsLeavesSlowPeersCurrent` and `TestASliceListsDrawnClaims`. The last was the slice's own fault, and we did not trace the others.

Two planted bugs were no longer caught with that change, since each depended on one lucky campaign. That is mended in both planes. "The counting window is too long" had also changed only a function that streams do not count by.
