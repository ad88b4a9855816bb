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
