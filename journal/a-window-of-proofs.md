# A window of proofs: why a burst was worked off so slowly (U230)

## The problem

Two epochs after an overload, nodes must take ordinary mail and be current. In the promise check's `held_back` and `overload` they [refused mail and were stale until the scenes ended](promise-check-after-the-switch.md#after-a-burst).
We had blamed the rules for refusing mail, and a holder's rationed retries. **Those were the smaller part.** We printed every node's room, prover and juror every two seconds, and every ballot.

In `held_back`, 18 nodes on three cores had 7,000 items to list. For 40 s each juror verified about 400 proofs a second, and the list grew by 50 to 100. Most ballots sank after 8 s, with one to eight votes of the ten that they needed.

- Each member sent its whole backlog down its own path, in the order of its own prices. So each juror had another part of it, up to 4,500 cases.
- The proofs that a proposal named then waited behind thousands that none had named.
- Every ten seconds the jury retired with all that it had verified, and every prover offered its whole backlog to the next.

The machines stayed full, so the nodes were right to refuse mail and to be stale. A quarter of the CPU verified signatures, and no other cost stood out.

## What we chose

[`flight.go`](../internal/core/plane/prover/flight.go) bounds the work that is under way, where it begins. A prover on a full machine has 256 first proofs in flight, and as many more as were listed in the last 1.5 s. All keepers take items in one order: by the date on which each had enough holders.

These are single runs with seed 304, on three cores of a machine that was otherwise full, and whose host took up to 29%. Each row is on top of the last.

| change | `held_back`: posts wrongly refused | stale for too long | `overload`: proofs verified for each listing | its backlog ended at |
|---|--:|---|--:|--:|
| none | 2,276; 3,407 | all 18 nodes | not counted; 5 to 8 in `held_back` | never, in 100 s |
| a window of 512 and 3 s, by epoch and hash | 1,012 | none | about 2.5 | not in 78 s |
| mail that was refused before is light once nothing is held up | 0 | none | about 2.5 | 64 s |
| by date, and not by hash | | | about 2 | 76 s |
| a window of 256 and 1.5 s | 245, with seed 302 | none | about 1.2 | 62 s |

The order by date showed no gain by itself. We kept it since the oldest item is then always in flight, and that is the one by which a prover knows that it must be stale.

**Liars must not be able to fill the window.** Junk that looks ordinary to members and loud to the jury is never listed, and the first version would have let it hold up every honest proof. We found that by reading.
Only items whose holders are within twice the median peer's level now go by the window, and a proof leaves it after 9 s. Proofs of closed epochs keep their own rate, since behind a full window they would never have a turn.

## Refusing mail

Three rules then still refused ordinary mail. Each now does so less. None was measured alone, but for the second, in the table above.

| what we saw | change |
|---|---|
| Ticks were 2 ms late, yet a few items that waited for their retries kept nodes overfull, and their limit at a quarter of the planned mail | That limit holds only while ticks are very late, and a machine whose ticks are in time is not overfull |
| A node is pressed for ten seconds after its work is done. Mail that had been refused once waited behind 1,000 numbers meanwhile | That wait is only for full lines |
| Light mail was limited to the planned rate itself, so a relay with just that much never paid off one burst. A model that had not written the code saw such refusals after short outages | The limit is twice that |

We also let a node that comes back stale, with much late mail, take light mail. The scene `late_mail` shows such refusals. That broke `TestFullMachinesSendWhatTheyHaveConfirmedBeforeTheyTakeMore`, which we had not run, and was undone.

Two simpler rules failed too. Taking a quarter of the fastest rate even on overfull machines made 6.7% of the answers of `TestAFullMachineStaysCurrent` stale, where 5% are allowed; the chosen rule has 0.6%.
Ignoring pressure on thin lines too made a listing of `TestFullLinesGoOnListingWhileLiarsMisstateThePace` take 12.9 s, where 7 are allowed.

With those two, `TestAllThatIsConfirmedInALastingOverloadIsListed` also missed one campaign of 2,650, with no window. Its calls were sent 9.9 s apart. The starved nodes read them up to 2.2 s late, so the copies were dated in three epochs. That is P12, and any change to the core can bring it out.

## On seeds that we had not used

These are all the runs at f4c2d7e6, on three cores, while another check filled the four beside them. The seed also chooses between claims and stamps.

| scene | seed | evidence | cores busy | posts wrongly refused | stale for too long |
|---|--:|---|--:|--:|---|
| `held_back`, before the change | 611 | claims | 92% | 2,981 of 6,126 | none |
| `held_back` | 611 | claims | 93% | 0 | none |
| | 612 | stamps | 99% | 410 of 2,722 | none |
| | 613 | stamps | 99% | 634 of 3,152 | none |
| `overload` | 614 | stamps | 100% | 678 of 3,599 | all 24 nodes; 8 of 8 due items were late |

**So U230 is smaller, and still open.** In `overload` the nodes accept over 10,000 campaigns within five seconds, before anything shows that they cannot list them. Those cores list about 280 a second, so no order of work could meet the promise.
Only accepting less would, and a node does not know its network's speed until it has been full once. `TestNodesTakeMailTwoEpochsAfterABurst` is marked for that.

**The simulator does not show the collapse.** We played thirteen scenes of 18 or 24 peers on shared cores, before and after early forms of these changes. Refusals ended sooner or never began in four, ended 3 to 7 s later in three, and differed by about a second or less in six. We did not find what it lacks. So only `TestFullMachinesSendTheSameFewOfABacklog` and the real scenes hold the mend.

[The overload check](../contrib/overload-check/README.md) kept its promises at f4c2d7e6, with seed 7. Every confirmed campaign was listed with its count, and no count was too high.

| settings | capacity, in deliveries a second | offered | accepted a second | confirmed campaigns | answers at the deadline that were stale |
|---|--:|--:|--:|--:|--:|
| `init` | 704 | 2 times | 739 | 5,664 | 22% |
| | | 5 times | 786 | 5,585 | 13% |
| | | 20 times | 867 | 6,215 | 76% |
| the lab's | 763 | 2 times | 800 | 5,135 | 2% |
| | | 5 times | 779 | 4,760 | none |
| | | 20 times | 850 | 5,275 | 11% |

**The stress scripts `d1` and `e` still fail,** at 95713231. Each puts all its nodes on one core. The machine was full, and two simulations shared the scripts' two cores, so these are harder than their [earlier runs](bugs/full-machines-list-little.md#the-overload-scripts-last-run).

| script | exit | |
|---|--:|---|
| `d1`, a split of 40 s among 24 nodes, twice | 2, 2 | The core was full before the split. Later campaigns were not accepted in time: 0 and 62 of 400. None that was judged went unlisted, but 74 and 188 counts were still low at the end. Every answer at a deadline was right or stale. In the first run the script also failed on a counter that no longer exists |
| `e`, two outages among 36 | 1 | 680 of 739 due items were late, and 256 items were not listed when the run ended. No false listing, and no saved report lost |

## Left to try

- A prover verifies each requested proof alone, and the tick is not charged for it. That was 8 to 20% of the CPU.
- A juror does not tell its own member what it has verified, so in a small network a node verifies some reports twice.
- Recounts have no window.
