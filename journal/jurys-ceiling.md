# A ceiling on the jury's work

## The problem

Among 1,000 peers 105 jurors would do. But each epoch began with 210, lateness kept them at work, and silence added the stand-by.
In a stall every rank came due in turn and stayed so, and at the heal all of them had the same entries certified.

## What we chose

| was | is |
|---|---|
| An epoch began wide | It begins narrow, and the first ranks link only to the narrow part |
| A ballot widened at a fixed age | It widens once its votes stop, or its last fifth is late, or links are gone (`juror/narrow.go`) |
| A proposal was sent once, and made anew every 2 s | It goes to each voter as that link comes up, and is made anew only once it has ended |
| Any rank could have eight ballots open | Only the lead. The others have one, look only at their oldest 512, and wait afresh after a slow one |
| A voter signed every rank's copy of a late proposal | It leaves the first the time of a ballot |
| Any 4.5 s without a pulse called the stand-by | Not just after a cut, nor at a pressed peer while the jury certifies anything. A stand-by that rests verifies nothing |
| A backlog of recounts went as fast as it could | A pressed lead proposes them at the planned rate |

## Measured

Each figure is one run. The simulations are of `siege` among 120 peers in three sites, without the flood or items of under four holders. The jury has 60, its narrow part 36, and there is a stand-by.
A third of the peers are cut off from 10 to 25 s, of 40. Twelve peers share a core of speed 0.33.

| | entries proposed | certified again | proofs sent | the stand-by's updates | after the heal, p50 and p99 (s) | stale answers |
|---|--:|--:|--:|--:|--:|--:|
| `a4c60e4b` | 21,924 | 2,791 | 277,286 | 11 | 8.0, 13.0 | 0.029 |
| with the first six rows, nearly as in `c890d2a9` | 10,548 | 708 | 197,205 | 1 | 6.3, 14.4 | **0.119** |
| nearly `b9657f58`, with changes to other roles too | 9,235 | 1,134 | 182,222 | 4 | 5.7, 8.0 | 0.023 |

We did not run those six rows apart. `sim/jury_test.go` holds the jury to them.

**On real processes that first step was worse.** With 156 peers on 8 cores and the same cut, the p99 to flag was 11.0 s at `62611a8b`, 35.7 at `c890d2a9`, and 13.7 nearly at `22465cb7`. No promise was broken.
Each such run draws other juries, so they are not pairs. Among 1,000 peers in three sites, `peak` went from 4.7 s to 27 at `69377713`, with every peer stale, and back to 5.5 at `b2f76bb7`.
We never reproduced the 27 s in the simulator, and cannot say which of these faults was most of it:

| our fault | mended by |
|---|---|
| Later ranks took only what was overdue, so a liar that listed its own half kept the lead | They take all that has waited half a beat (`c4777e33`) |
| The narrow part was tried again by the clock, and at once while pressed | Only once a quorum of it has voted (`22465cb7`) |
| A liar's narrow certificates sent members back to the narrow part | They stay wide for 2 s after a wide one (`08ff2508`) |
| The rest of a jury had not seen who leads, and rationed its votes | `43319f59`, and then [a new rule for the lead](#the-lead) |

Two more were found later, in runs of 1,000 real processes. Each has a test, and neither mend was measured by itself.

- **Slow votes are not all alike.** A narrow quorum needs over nine in ten of the honest, and a wide one three in four. While the last votes trickled in from starved machines, ballots stood at 57 to 66 of 67 for 8 s (mended in `4fe04b9c`).
- **We stopped recounts whenever a pressed juror had a listing 3 s old** (`b3b3df03`). On a full machine that is always so, and 116 counts were late (mended in `b9657f58`).

## The lead

It had passed to whoever listed a quarter of what waits, mostly the oldest. But in a backlog each juror's cases are in another order, and a voter that dropped some of the lead's proposals kept those cases, so it never came round.
Now it goes to whoever ends more waiting than the lead lately did. That depends on no order.

## What it costs

**The first ballots of an epoch whose narrow part is short take 1.5 to 2 s,** where a jury that began wide lost nothing. By arithmetic that is one epoch in 20 under `siege`, and one in five or six if 5% are down too.
So the aims of 1.5 s at p99, and 2 s in three sites, are met only in other epochs:

| simulated `siege`, p99 to flag (s) | one machine | three sites |
|---|--:|--:|
| 120 peers, three epochs of 20 s | 1.23 | 1.92 |
| 231 peers with a jury of 210, five epochs of 10 s, of which one is short | 2.78 | 3.46 |

## Not built

| | why not |
|---|---|
| Quorums of six to nine committees | Each is one more way for liars to win. A widening would take about 40% more jurors, and not twice as many |
| No pulses from an old roster version's jury (`c890d2a9`, removed in `88b00cbc`) | Peers doubted for too long after a split. We did not find why |

**`hostile` is not dear because of ballots any more.** Among 66 real processes a peer took 2.8 updates a second. Of its 5.8% of a core, verifying proofs was 0.26, checking reports 0.55, handshakes 0.34, and the witness 0.24. A liar took 3.9%.
That is one run on a busy machine, with no `siege` beside it, so it does not show why only 260 fitted 32 cores. Simulated among 120, its p99 was 2.1 s, and that of `cunning` 1.1.

## A slow ballot kept the jury wide

After a heal, one ballot at a tempo of 3.3 had 12 of its 15 votes for two seconds, and went to the whole jury. That then stayed at work for four seconds, and `TestAJuryIsNarrowAgainSoonAfterACut` failed with five wide ballots.
Stretching the two seconds by the tempo left two; we did not commit that. Now a widening under pressure holds for its own ballot alone, which leaves none.
The price, which we did not measure: liars who vote only at times can make each ballot of a pressed jury wait those two seconds.
