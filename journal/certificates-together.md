# Certificates together

## The problem

Every peer checks every update. Among 1,000 at `e5818cad`, BLS took 0.42% of an ordinary peer's core at 3.4 updates a second, and 1.08% on a full machine.
Each update also had a sync of its own, and eight frames to mates.

## The roofline

One check, in ms, by the best of five runs on a busy machine:

| hash | decode | key's subgroup | two Miller loops | final exponentiation | a weight, for each of two points |
|--:|--:|--:|--:|--:|--:|
| 0.08 | 0.06 | 0.04 | 0.52 | 0.35 | 0.03 |

At its quietest a whole check took 0.78 ms, and a second in the same check 0.41. First listings come 2.5 times a second and cannot wait, and two other updates can. So the least is 0.28% of a core, against 0.41% for 4.5 checks of 0.92 ms. Less takes fewer ballots.

## What each change gained

| change | by itself | measured by |
|---|---|---|
| No subgroup check of a sum of keys, as proofs of possession have made it | A jury's certificate 0.92 to 0.79 ms at best, 0.98 to 0.97 at the median. The part removed is 0.04 | `BenchmarkCertificates`, seven runs in turn on a busy machine |
| Pulses, heads and recounts wait for the next listing | 18 to 20% fewer checks, and 1 to 3% less CPU. The p99 to flag was 3.14, 3.12 and 3.07 s, and became 3.24, 3.01 and 3.11 | `siege`, simulated among 110 at `--rate 4`, three seeds. Half of each run is idle |
| Each jury keeps its last sum of keys | Nothing in that benchmark, which has no roster. Copying and adding the signers' keys had been 0.07% of a core; that was not profiled again by itself | |
| Nothing is announced to one who has announced it | 1.6 to 2.4 kB/s of 106 | the same three seeds |
| One who has lately kept an update back is not asked alone | p99 to flag 3.37, 3.47 and 3.43 s became 3.02, 3.09 and 2.89, with no more bytes | the same, on a later commit |

With all but the last, `stale_share` under `hostile` among 70 went from .0417 to .0403, as means of five seeds. Among 110, with the first three, it went from .0505 to .0495 for one seed, and from .0395 to **.0478** for another. We did not find why.

## Not built

| | why not |
|---|---|
| A listing that is also the pulse | Checked with a listing, a pulse costs 0.02% of a core. To save that, a stuck jury would need a second ballot for its entries |
| Precomputed lines for the generator | 0.495 ms against 0.520, since the summed key's lines must be made each time |
| The proposer holds its slow updates | The first ranks must have them at once, and their mates then fetch them, and push nothing |
| Several jury committees announce, in place of mates | It halves those frames, but gives them all to jurors, who are the busiest |
| Shorter names in announcements | A liar could make two of its proposals collide |
| A pressed witness leaves an earlier rank a whole ballot's life | One liar of the first rank could then pause the juries of any busy network |

## Open

- Among 300 with distance and wrong clocks, two ranks proposed nearly every head. We take it that the first rank's clock is slow, so it dates the last head late, and the second always beats it.
- One late ballot has a proposer ask on twelve paths for a minute, though nobody lied.
- With several juries, each one's updates still go to every peer.
- These packages were to lose a fifth of their lines, and lost 1%. The rules that are long (disputes, catching up by hash, anchors) each answer a fault test.
