# Shortening the core

**The problem.** The core was to end under 13,000 lines, and had 18,775 at `5c2b403c`. We guessed that its roles, written side by side, repeated each other, and that later mechanisms had made earlier rules needless. The aim was 2,000 lines fewer.

**Both guesses were mostly wrong. 171 lines went, and no rule.**

## What went

| change | the core's lines, by itself |
|---|--:|
| Loops that count, find or map use `samber/lo`, a new dependency | −53 |
| One `role.Output` and one loop that passes it on, for four of each | −46 |
| `Layout.PlaceOf` and `Kind.In` | −33 |
| The list's getters and disputes | −24 |
| The planned mail and the seats in one place; results that nobody read; two tiny files of tunables joined to the rest; a method that only a test used moved to the tests | −22 |
| Reading logged reports, and describing one | −11 |
| `Message.Reply` | −6 |
| A version's disk flags are the member's, and no longer part of the time | +1 |
| One sorted map for gossip and the witness | +7 |
| Followers share the members' status, accessors and test for disputes. The follower lost about 50 | +16 |

About 25 lines of the new helpers are in `wire`, `overlay` and `rules`, beside their types.

To compare behaviour, a scratch build summed a checksum of every frame that each peer sent, with each tick's time, sync and staleness. The sums were the same before and after in 259 ambushes and 35 simulations.
One of those ranges over a map, and so differs from run to run. Four of the simulations were compared only across the last change, since a change of rules had come between.

With imports and constants left out, a search for runs of three like lines then found nine pairs in the whole core, none worth a function. No function was unused.

## What could not go

We put thirty rules behind switches. For 22, switched off many at once, we ran most ambushes and the tests of six packages. For eight we ran only the one or two tests nearest to each.
Most failures below are matched to their rules by their subjects. Those marked * were run with that one switch.

| rule | what failed without it |
|---|---|
| Most neighbours must be heard at one moment | `TestAPeerThatHearsTwoMinoritiesInTurnIsStale` |
| A brief Summary after a pause | `TestAPeerComparesAtOnceAfterEachPause` |
| A link that was reset lingers | `TestAClosedLinkCountsNoLongerThanASilentOne` |
| Old updates are taken by their hashes | `TestAPeerThatCatchesUpByHashKeepsWhatItShowedAndServesNoFalseCertificate` |
| An outvoted peer notes a disputed update | `TestAFollowerThatIsOutvotedDoubtsOnlyTheDisputedItem` |
| Jurors second one * | `TestAnUpdateThatALateVersionDisputesStopsNobody` |
| Having caught up only lately * | `TestAHomeFromBackupsTakesNoWordOfPeersWhoseDoubtHasOnlyJustExpired` |
| A starting peer waits for neighbours that serve it, or are unsure | `TestAWipedMajorityWaitsForTheWholeList`, which passes with either wait |
| Claims are copied back to the version before | `TestDrawnClaimsAreCopiedBackAgain`, and over ten more |
| Claims are signed again once the clock is set | `TestAClaimCountsThoughAWrongClockIsNeverCompared` |
| Records wait for their version | `TestALogIsReadOnceItsRosterVersionHasCome` |
| A round follows a short stall | `TestACrowdedHolderMakesAgainTheProbesFromBeforeAStall` |
| A certificate waits for the next | `TestARecountWaitsForTheNextListingButNotLong` |
| Witnesses take slots * | `TestHeadsThatAreLateAreNotProposedEverOftener` |
| A keeper rests a partner * | `TestShelvesThatHardlyDifferAreComparedSlowly` |
| A thin neighbour is spared long messages * | `TestThinLinesStayCurrentWhileFastPeersListAFlood` |
| A juror must have caught up, and store | `TestASmuggledForgeryDoesNotPassForItsVictimsReport` *, probably only since each start's timing moved |

Nothing that we ran failed without the rest. Most simulations and all real processes were left out, so that shows little.

| rule | why it stays |
|---|---|
| A fetch is hurried for a question; the neighbours' epoch is a floor for the first | They were untested, not needless. Each now has a test that fails without it |
| A long update is announced on a full link; heads have room in a full window | [Pace](pace.md) and [tempo](tempo.md) measured their gains. Without one or the other, the flood on thin lines passes on five seeds of five, and the split on one. So these 30 lines are the likeliest to be needless. But links fill on full machines too, where we did not measure |
| A slow peer serves the list first | Late listings in `TestSlowerPeersCatchUpWhileAFloodIsListed`, a known failure, went from 57 to 244 |
| A holder's overdue message is dropped | There they went from 57 to 20 without it, in one run. No overload was tried |
| A member with a restored disk waits for its mates | It guards an answer |
| Former neighbours are let in; a closing head is announced at once; half of the network can vouch; lean records | They save time or memory, and have 5 to 25 lines each |

Not built: a library's deque for `flow.FIFO`, or Go's maps for the list's table and the member's index. They would save about 300 lines, and cost memory.

## Where the lines are

At 18,650 lines, 13,100 are code, 2,380 comments, 1,770 blank, and 1,400 imports and package clauses. The 255 of `role/roletest` serve only tests.

| | at 958722a | then | what grew |
|---|--:|--:|---|
| `window` | 0 | 1,099 | a new feature |
| `witness`, `verdict`, `feed` | 1,191 | 2,587 | heads, anchors and the past |
| `member` | 1,739 | 2,610 | trust, seals, turns and a flat index |
| `peer` | 2,861 | 3,458 | checks made together, grafts, the pace and roster changes |
| `juror`, `prover` | 2,062 | 2,491 | the lead, narrow juries and offers |
| `flow`, `params`, `role` | 1,464 | 2,048 | the pace and the tempo |
| the other six | 3,933 | 4,357 | |

So 13,000 would take giving up features or promises. Five places check signatures together and then look for the liar, and both jurors and witnesses propose by rank. But each has its own timing, so joining them would be a new design, to be attacked afresh.
