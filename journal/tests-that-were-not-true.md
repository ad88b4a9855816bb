# Tests that were not true

[A review](at-255bbc7b/review.md#the-fault-tests), by a model that had not written the code, found marks that could hide failures, and tests that no longer played their faults.

## Marks

`knownbug.Open` wanted one match anywhere in a test's output. A second failure passed, and so did a crash of the runtime.

Go prints a failure just as it does a log. So now every message must match the reason, or one of the patterns that the mark names as asides. A counter that is not 0 must be within the match, so no mark on lateness covers a false listing or a lost report.
We thought of reading the source line to tell a log from a failure, but a helper function's lines are given as its caller's.

No marked test had been hiding anything.

## Seven scenes

Each had a rule that met no message since the switch to streams, and had been excused with `MayBeIdle`. All pass as they are now staged. Another model read them, and found that each plays its fault and is at least as strict; the third does so only thinly.

| test | why its rule was idle | now |
|---|---|---|
| `TestASavedReportOutlivesItsOnlyHonestSignersDisk` | the other members were only paused, and got the report afterwards | all that is sent to them is lost, and the test sees that they lack it |
| `TestAReportOutlivesItsHolderThoughTheTwinNeverHeardItAsk` | it dropped the Ask whose receipt it meant to hold | it waits until that receipt is held |
| `TestReportsAreHandedOverOnceTheirHolderNoLongerSeesToThem` | the holder was killed before it spoke under the new version | it is killed after |
| `TestANewcomersReportsMeetThoseSavedBefore` | no question is asked under an old version | only the new home is asked |
| `TestDrawnClaimsAreHandedOverAgain` | nothing is copied back to an old version | the first seconds of the hand-over are lost |
| `TestAReportThatIsHandedOverAsksForNoSecondReceipt` | nothing is filed ahead | the report must be seen to move |
| `TestALogIsReadOnceItsRosterVersionHasCome` | its rule is a guard, and its fault is the restart | a receipt that is asked for again fails it |

`hush` and `reassure` did nothing, and no message had the purposes `Checks`, `Gaps` or `Pages`. They are gone.

## Six planted bugs

After this round's fixes, six bugs of `internal/lab/planted` no longer made their tests fail in the named words. No test had to change.

| bug | cause | change |
|---|---|---|
| reports stay behind under the old roster | the audit of what is owed now ends the run before the checker speaks | it names the audit's words: confirmed by five holders, and never listed |
| a saved report is left to its signers | the holder sends each saved report again, outside its streams | `also` takes that out |
| a holder trusts its signers' disks | the same | the same |
| a holder trusts the one member that brings it a receipt | the same; only one count was still low | the same |
| a report is bound only for its home | the same | the same |
| the counting window is not handed over | an asker now shows a member the reports that its count lacks, and the member signs again | `also` takes that out |

For the last we first suspected the new end of a hand-over. But wiped members still took themselves for heirs, and signed. Among 7, 9, 12 and 33 members the bug showed even with the correction; among 56 it did not.

## A second reading of the changed tests

A model that had not written them read each test whose judgement changed. It ran none.

| test | what it found | what we did |
|---|---|---|
| the slice's longer watch for stranded items | No other item gains time. But the longer horizon had moved the load to the next epoch's jury | the committees are chosen as before |
| the account of what is owed | It is stricter. Tests that only ask for no violation do not print it, and a stale ending is called "had no time" | corrected the manual. **Both faults are open** |
| the mail tests | As strict. Those of rewritten mail need the guide's optional line, so the default setup has lost that check | nothing. It is M69 |
| the authority's clock | As strict on signing. The doubt is checked only at the end, at one authority | nothing |
| planted bugs | Five also turn off resends or correction, so their first fault alone is not caught | nothing |
| a full machine | Its seed passes, and seed 2 does not. A holder that is always pressed never resends, and keeps 65,536 resends at most | nothing. Count it as open, for [the one budget](one-budget.md) |

Another model read [the growth tests' reading of a claim's date](bugs/the-growth-test-took-a-claims-epoch-for-its-date.md). It asks for as many epochs, by the same deadline.

## Tests of 255bbc7b that are gone

| test | successor | as strict? |
|---|---|---|
| `TestDrawnClaimsAreCopiedBackAgain` | `TestDrawnClaimsAreHandedOverAgain` | renamed, with the same call |
| `TestAReportThatWasFiledAheadAsksForNoSecondReceipt` | `TestAReportThatIsHandedOverAsksForNoSecondReceipt` | renamed when its scene was made to play its fault again |
| `TestARewriteWaitsForADiskThatGivesErrors` | `TestAShelfThatCannotBeReadFailsTheDiskAndLosesNothing` | it asks for the same rewrite, but after a start |
| `TestAGeneralPowerCutCostsSeconds` | `TestAGeneralPowerCutCostsSecondsUnlessMostDisksMayBeSnapshots` | **no:** it has an exception |
| `TestTalliesAreBackSecondsAfterAPowerCutFromWhichAllReturn` | `TestTalliesAreBackSecondsAfterOperatorsHaveVouchedForAPowerCut` | **no:** operators must act |
| `TestAloneCopiesToManyRecipientsAtTwoHostsAreBulk` | `TestAloneCopiesToManyRecipientsAtTwoHostsHintUntilOneIsReported` | **no:** it takes a report |

These six were not in the second reading above. Three checks are also looser than at 255bbc7b. `promise-check` excuses a hold that does not end just after half were out, and takes a receipt under a later version. The lab's luckiest count draws on more versions.
