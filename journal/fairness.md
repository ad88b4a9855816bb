# The quietest go first

## The problem

Liars can mail each other, and so make true items without end: 2,750 a second at 1,000 peers, against about 130 real ones. The first protocol lost 431 of 626 real campaigns to that.
The design's rule prices an item by how often its holders have lately been named. It had been simulated for one queue, with no transport and no lying proposers.

## What we built

`flow.Ration` is the rule. Each juror has one for first proofs and one for recounts, and each member one for its repeats. A proof is priced before it is verified, so junk that is never
proposed costs a juror bytes but no signatures. Holders are charged only once it has been verified, and only if it is news. Otherwise forgeries and replays could make honest relays loud; we had missed replays,
and an attack held a real campaign back for 102 s.

Jurors keep their own levels, so they disagree. A voter therefore allows twice the level that a proposer does, and entries that might be refused go in proposals of their own.

## Measured

1,000 real processes in three sites, with 20 s epochs:

| | machines | flag p99 | violations | junk listed |
|---|---|--:|--:|--:|
| `junk` | 27, 95% busy | 30.5 s | 84 | 37,708 |
| `junk` | 54, 48% busy | 2.8 s | 0 | 42,778 of 110,000 |
| `siege` under `claim`, as first built | 54, 73% busy | 12.9 s | 1,168 | 40,777 |

`958722a:docs/performance.md` has the runs after the changes below.

## What failed

**A flood of shared claims starved real recounts.** In `siege` under `claim`, 167 liars all claim the same 500 items a second. Each of those is listed with four holders, and then recounted with 167.
Real items with six holders stayed at a count of four. We guessed wrong twice. Each row is one run of seed 9004, and has the changes of those above it.

| the guess | the change | counts broken, of 4,479 items | flag p50, p99 |
|---|---|--:|--:|
| | as first built | 1,165 | not kept, 12.9 s |
| junk's recounts sink the proposals, and fill the jurors' ticks | quiet proofs are verified first, loud recounts are proposed apart, and a voter fetches a recount only when it is proposed (`0f813e0`) | 1,035 | 9.5, 26 s |
| six holders have no quiet four to choose from, so they look as loud as junk | a short proof's levels count for less (`2cc013c`) | 685 | 4.7, 24 s |
| members send more recounts than their paths can carry | the allowance is the planned rate, and not twice that (`6cfa8ec`) | **0** | 2.5, 5.5 s |

The queues' metrics gave it away: the loss was not at the jury, but at ordinary peers, in `repeats`. Junk takes whatever the allowance leaves, so every member sent twice the planned recounts, to each of the jury's committees.
By arithmetic that is 90 ms of checking a second at each peer, in a queue that has 100. A queue's turns go by sender, and the sender of real and junk recounts is the same honest member, so both were dropped alike.
The cure removed a tunable. Recounts fell from 235 to 91 kB/s.

The last row also has two changes made for other reasons, [turns](turns.md) and [choosing alike](large.md), and we did not run it without the two wrong guesses, which stay in. So the credit is not certain.
The simulator was no help: 40 peers keep the promise, and 100 take over five minutes to play.

**More junk gets through than the design reckoned.** Levels and the burst start afresh with each jury, which at 20 s epochs is often. And each proposer admits its own choice before it sees the others'.

## Left as it is

Members send every first proof, so a juror receives about 2 MB/s under `junk`. At 1,000 peers a member could tell junk from mail by itself. At 400,000 it could not, and we wanted no rule for one size.
