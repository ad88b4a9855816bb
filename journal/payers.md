# Who pays for a proof

This follows [fairness](fairness.md), which left `junk` under `claim` broken at 1,000 peers: 213 counts came late, and time to flag was 24 s at p99.

## The causes

We found these by reading, and by arithmetic on the rules.

- **The discount for short proofs let junk through.** It was meant for real recounts of six holders. But a junk proof has four, so at a prover its retries looked eight times quieter than they were, and all passed.
- **Real recounts were loud for a reason that we had not seen.** Every holder that a proof named was charged. A large relay is in nearly every long recount, and also in many small campaigns, so those looked like junk. The discount had hidden this.
- **Sunk ballots took every place.** A proposer may have eight open, for 5 s each. Proposals of junk often get no majority, and real listings waited behind them.

## Options

| | |
|---|---|
| no discount, and nothing else | Small real recounts are loud again. That was 1,035 late counts, against 685 with it (measured earlier, under `siege`). |
| charge only the four quietest holders, by the proof's length | Large relays stay quiet. But liars join an item that they have mailed to four victims, and each such proof charges a victim 42 times (arithmetic). |
| **a proof's quietest eighth pay for it, one unit each, and set its price** | Chosen. Long real recounts fall on small relays, who have room. Long junk needs an eighth of honest holders to ride on. First proofs and recounts have one rule. |

The chosen rule opens one attack. Liars can claim a real item of six holders, so that its full recount is long and loud, and the count stays at four.
So a prover whose full recount is loud first proves as much as the quiet holders can pay for.

With it we made three smaller changes. Recounts and loud items have one ballot at a time. Only proofs that are not quiet spend the allowance, so ordinary mail cannot use it up.
And a juror keeps 32 MiB of verified proofs at most, where there was no bound.

## Measured

`junk` under `claim`, seed 9023, 1,000 processes on 54 machines in three sites. One run each, on different machines:

| | late counts | flag p50, p99 | CPU | kB/s in |
|---|--:|--:|--:|--:|
| `6cfa8ec` | 213 | 4.4, 23.8 s | 23% | 1,660 |
| `e7357f7` | 0 | 1.9, 4.2 s | 20% | 1,010 |

The second also has [offers](offers.md), on the last hop only. We did not run the changes one by one, so we cannot say which mattered most.

## Left

Where reports are sampled, one committee sees too few items to tell which holders are loud. There, under `claim`, liars with low tickets can still make a real item's recount loud at the jury. The item stays listed, with too low a count.
