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
