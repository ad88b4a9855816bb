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

[performance.md](../docs/performance.md) has the runs after the change below.

## What failed

**A flood of shared claims starved real recounts.** Each junk item had 333 holders, so its recount was 26 kB. We had kept loud listings apart from quiet ones, but had one class for all recounts.
So junk sank the proposals that real counts rode in. And a juror verified whatever a proposal demanded before anything else, so junk recounts also filled every tick, and first listings waited 4.5 s at the median.
Now quiet proofs of either kind go before loud ones, however those are demanded. A voter also fetched every recount that its mates announced, 3.5 MB/s of them; now it waits for a proposal.

**More junk gets through than the design reckoned.** Levels and the burst start afresh with each jury, which at 20 s epochs is often. And each proposer admits its own choice before it sees the others'.

## Left as it is

Members send every first proof, so a juror receives about 2 MB/s under `junk`. At 1,000 peers a member could tell junk from mail by itself. At 400,000 it could not, and we wanted no rule for one size.
