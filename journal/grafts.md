# Spreading an update, and what a certificate must cost

**The problem.** A third of the peers get no push, since their pusher lies. So every peer told eight mates of each update at once, in 16 of its 179 frames a second. Those who lacked it then needed three more hops, and often a liar's timeout.

**The choice.** Announcements go in frames that leave anyway. A peer that has had to fetch an update asks that mate to push it the next ones, and ends that at the first second copy. For that to last, a jury keeps its root for 30 s.

Simulated `siege` among 230 peers in three sites, at `--rate 2`. Each row is one run of the same seed, and other changes lie before the last.

| | ms to reach half of the honest peers | 95% | 99% | copies of each update | of which fetched | flag p99 (s) |
|---|--:|--:|--:|--:|--:|--:|
| eight mates are told | 136 | 361 | 770 | 1.31 | 0.39 | 1.70 |
| whoever serves a fetch goes on to push | 115 | 280 | 651 | 1.39 | 0.19 | 1.55 |
| the peer asks one mate to | 115 | 226 | 546 | 1.30 | 0.18 | 1.49 |

The second row is the commit "Push updates to those who had to fetch one, and announce them in frames that leave anyway". It needed no request, but a late peer fetches from many, and on a thin line it got eight copies of some updates.

**The price.** A root's member sends 47 copies of each update among 1,000 peers. It now does so for 30 s on end, at about 330 kB/s, and then rests. The mean is the same.

## What the slowest peers wait for

Time to flag waits for the 95th peer in a hundred. A scratch build logged how each peer got each update that flags something, in simulated `siege` among 240 with ticks of 150 ms.

| it came | share | s after the first peer: median | 90% | 99% |
|---|--:|--:|--:|--:|
| from the proposer, in the root | 11% | 0.03 | 0.04 | 0.05 |
| from the pusher | 64% | 0.09 | 0.16 | 0.19 |
| from the mate that was last asked to push | 16% | 0.13 | 0.25 | 0.31 |
| by a fetch, with no such mate | 4% | 0.31 | 0.60 | 1.06 |

Fetches came in crowds. For about one update in four, 20 to 50 of the 160 honest peers fetched, and the 95th took up to 0.6 s, not 0.2.
We had blamed changes of root, which explain two of those eleven. The liars push every update that has no buried item, and that one second copy ended the grafts behind them.

**We tried ending a graft at a second copy only if it has not been first for 9 s,** or if lines have lately been full. Each row is one run, in a build that lacked that exception, and asked two neighbours for an update.

| | seed, `--rate` | s to the 95th peer: mean | worst tenth of updates, from | copies | flag p50 | p99 |
|---|---|--:|--:|--:|--:|--:|
| ends at once | 1, 2 | 0.250 | 0.41 | 1.15 | 0.92 | 1.63 |
| after 8 s | 1, 2 | 0.209 | 0.27 | 1.21 | 0.89 | 1.68 |
| never | 1, 2 | 0.207 | 0.27 | 1.34 | 0.89 | 1.64 |
| at once, but three neighbours are asked | 1, 2 | 0.221 | 0.38 | 1.15 | | |
| ends at once | 2, 4 | 0.220 | 0.30 | 1.14 | 1.04 | 2.68 |
| after 9 s | 2, 4 | 0.197 | 0.26 | 1.20 | 1.02 | 2.47 |

CPU and bytes did not move. **The p99 of time to flag shows no sure gain:** the first update from a new root is still fetched by all whose new pusher lies.
At a far higher rate nearly every update has a buried item, so the gain may be less; we have no such run.
Asking three was not kept. It shortens only fetches (90% within 0.51 s, not 0.60), which are few, and it was not tried on full lines.
What is left is a tick for the pusher's hop, and one for the mate's.

**The first form failed** `TestTheSeedWithAFloodOnThinLines`, where a peer was stale for 6 s. It is the commit "Keep a graft until it has long been needless".
It ended a graft at once only while most links were full at that moment. In the second form it is enough that the graft's link has lately been full, or that the peer is pressed and not short of CPU.

**The second form passed 13 overload scenes, but is not in the node.** Those scenes flip on small changes of timing, the rules for overload changed again after the last run, and the gain is about 30 ms.
To have it back, with its test, revert "End a graft at the first second copy again". It should first be measured among 1,000.

## Work in ticks in which nothing had changed

These are seconds in the profile of `tallylab soak --seeds 12`, which took 69 before and 61 after. Each is one run on a crowded machine. A checksum of every frame, with its time, was the same.

| change | function | before | after |
|---|---|--:|--:|
| Only neighbours that have offered something are looked at (b302a374) | `Fetcher.Tick` | 3.9 | 3.1 to 3.3 |
| A head's votes are counted again only when one has come (6b853af3) | `box.count` | 1.2 | 0.2 |
| A set keeps its count (fd3e7853) | `Set.Len` | 0.5 | 0 |
| Heads that need nothing more are passed over (555a1d8a) | `Witness.attend` | 2.6 | 1.4 |

Not kept: sifting a distrusted neighbour's offers only when it can be asked again. That saved 0.5 s, but changed jurors' frames. For updates and batches alone it changed none, and saved nothing.

A real peer gains less than the soak does. Among 200 processes at `--rate 1`, an ordinary one took 1.70% of a core, of which `route`, `gossip`, `witness` and `feed` had 0.15, and `Set.Tick` 0.01.
So these packages cannot bring an idle node from 1.05% to 0.6%. The cost is in frames and in BLS.

## The least that BLS can take

An ordinary peer among 1,000, each second, by [the earlier timings](certificates-together.md) on a quiet core:

| | how many | ms |
|---|--:|--:|
| listings: a hash, a decompression, a subgroup check, two Miller loops and a final exponentiation | 2.5 | 1.95 |
| heads, checked with a listing: the first three, two weights and one Miller loop | 0.5 | 0.21 |
| the keys in which a head's signers differ from the last one's | 200 | 0.25 |
| its own vote: a hash and a multiplication | 0.5 | 0.07 |
| gathering a committee's votes, for one head in 21 | 0.024 | 0.03 |

That is 0.25% of a core, and it is what a peer now does while one juror leads. Four fifths of it follows from the beat.
Among 150 real processes, which were all jurors, on a machine that other work had filled, BLS took 0.39%, gossip of all topics 0.07%, the witness 0.03%, and the feed and the list 0.05%. We have no such profile among 1,000.

| not built | why |
|---|---|
| Precomputed lines for both points | They save 23% of the Miller loops, and making one key's costs 33%. The signers would have to stay the same |
| A hint from the proposer in place of the final exponentiation | It might save a quarter, but would be cryptography of our own |
| With several juries, listings wait to be checked together | It would hold the growth to about a half, where it is now nine tenths. Each listing would wait up to 330 ms more |
| Distant neighbours are told only of heads | It saves about 2 kB/s, but a peer that is behind would deny for 3 s longer |
| Items on the disk, or shared between epochs | The list takes 46 bytes an entry, of which 34 are the item. Every lookup would read the disk, or every expiry copy a table |

**Missed.** The list and gossip take as much memory as before, and announcements as many bytes. These packages were to lose a tenth of their lines, and grew.
