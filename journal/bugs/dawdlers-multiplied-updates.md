# Dawdlers multiplied updates on full machines (A111)

**How it showed.** Under `cunning`, 400 real processes took 25 updates a second, where `siege` gives four. That filled the machine, and 513 items were listed too late.

**Cause.** Each lying rank proposed one new item at a time. Once ballots were slow, every item was overdue, and so it was every rank's turn. Each was allowed nearly as many votes as the lead.
Each such listing also took the lead, so the honest proposer waited as a later rank does.

**Fix.** Any rank but the lead gets a vote for entries in about 2 s, and may save up four. It takes the lead only with 64 first listings, or a quarter as many as still wait.
One allowance for the whole jury would have split the votes. Refusing short proposals would let liars shut an honest proposer out, by showing proofs only to the voters.

| one run each | updates a second | flag p50, p99 (s) |
|---|--:|--:|
| `TestDawdlersCannotMultiplyUpdates` | 19.7 → 6.9 | slowest: 1.9 → 2.2 |
| `cunning`, on a full machine | 11.1 → 6.2 | 3.7, 13.5 → 2.4, 6.8 |
| `siege`, on the same | 4.9 → 5.0 | 0.9, 3.5 → 0.9, 3.2 |
| `cunning`, with room | 4.3 → 4.3 | 0.75, 1.4 → 0.74, 1.3 |

The last three are simulated: 126 peers, seed 351, `--rate 40` with only the campaigns. The full machine is `--per-machine 126 --cores 32 --speed 0.14`.

**What is left.** A liar that leads has six votes a second, until an honest rank has listed what it left out.
