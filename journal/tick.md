# The tick

## The problem

A peer reads its links and acts once a tick. A listing takes about a dozen hops, and each waits half a tick. A longer tick sends fewer frames, and checks signatures in larger batches.
The design's model gave 1.1 s for 3.8% of a core at 25 ms, and 2.0 s for 2.8% at 100 ms.

## Measured

`siege`, seed 9002, on 1,000 processes: 27 machines in three sites, 100 ms and 1% loss apart. One run each, in turn. Costs are means over honest peers, the two quiet epochs at the end included.

| tick | flag p50, p99 | CPU | frames in, a second | machines busy |
|---|--:|--:|--:|--:|
| **50 ms** | 1.18, 1.83 s | 5.6% | 386 | 72% |
| 100 ms | 1.56, 2.55 s | 4.9% | 281 | 58% |

We kept 50 ms: the target is 2 s, and time to flag comes first. We did not try 25 ms, since nobody notices below 2 s.

## The wrong guess

We expected frames to be the largest cost, as the design says. They are not. A profile of twelve nodes:

| | share of a node's CPU |
|---|--:|
| checking Ed25519: reports, proofs and receipts | 36% |
| checking certificates | 20% |
| reading and writing links | 14% |
| allocating memory | 8% |
| the API | 4% |

So no tick reaches the target of 2.5% on these machines. What might: checking only a sample of the reports that a peer carries, and fewer updates from later ranks.

## Two more tries

Both were simulated, where CPU is charged from a list of prices. Neither was kept.

**Fewer paths for a report's first try.** `siege` among 300 peers, seeds 71 to 73:

| paths | flag p99, s | slowest, s | CPU, % |
|---|--:|--:|--:|
| **12** | 1.6, 1.1, 3.2 | 1.8, 1.3, 3.3 | 2.68, 2.61, 2.67 |
| 8 | 1.9, 1.2, 3.1 | 7.3, 6.3, 8.4 | 2.64, 2.49, 2.71 |
| 6 | 1.9, 1.9, 6.7 | 7.2, 6.5, 16.8 | 2.64, 2.56, 2.59 |

It saves at most a twentieth, and some items then wait for a retry.

**Fewer updates.** The first rank makes five a second, but peers check about nine. A third of the proofs reach it by gossip, later than they reach the next rank, which then proposes too.
A slice of 1,000 peers with 60 jurors and little mail, seeds 2 and 3. Announcements measure the number of updates:

| a later rank waits | announcements, kB/s | from a proof: p50; p99, s |
|---|--:|--:|
| **one round trip for each rank** | 9.4, 8.2 | 0.8, 1.1; 1.8, 1.6 |
| and two more if its path brought the proof | 8.9, 7.0 | 1.0, 1.1; 2.3, 1.6 |
| and two more always | 8.4, 6.3 | 0.8, 1.1; 2.2, 1.6 |
| two round trips for each rank | 5.8, 6.5 | 1.4, 1.2; 2.3, 1.7 |

The best saves three tenths of the certificates, which is a sixteenth of a node's CPU, and takes the p99 over 2 s. With seed 1 that small jury left hundreds of items unlisted under every rule; we take it that liars held half of it.

**The floor.** All that is not signatures is 44% of 5.3%, which is 2.3% on those machines. So the target needs nearly every check to go.
The first protocol met it by checking samples, and that is how it was broken from outside.
