# One measure of strain

**The problem.** [The pace](pace.md) was a table of cases over six signs, each true or false. It took 6 to 15 s to fall, and every new fault added a case.
One more case (`b2a4a605`) did not mend [L111](bugs/a-proposer-starves-on-a-full-machine.md).

**The choice.** Each wait is divided by its limit, and the greatest is the peer's strain. A slow rate remembers what the network carried, and a brake on it acts at once.
[core.md](../docs/core.md#when-there-is-too-much-to-do) has the rules. The two ways of putting updates first are now one.
A tick's budget, a link's window and the disk's gate remain, as each bounds one queue. Their waits are what the strain measures.

Each figure is one run, on cores that other work shared. Other changes to the protocol lie between many of them.

## Steps

| change | gain |
|---|---|
| A word steered by the strain and its change (`e863327a`) | The promise check's `overload`: all stale for 13 and 17 s → 4 and 8 s. But the pace fell only a fifth each second, and rose as slowly |
| A rate with a memory, and a brake (`24e57940`) | That scene: never stale, in two runs. A quarter of the cores: 1,232 → 1,469 listings |
| A surging holder heeds its own word, and unechoed bytes count as a wait | Twenty times the capacity: stale answers 2.1 → 0%; the slowest listing after it 14 → 5 s |
| Ticks of up to 333 ms, for 250 | Alone, on a quarter of the cores: 1,170 → 1,404 listings at one hop, and 1,294 → 1,383 at two |
| A small recount that has given way goes on doing so | They had all come at once after a surge. The slowest listing then: 4.7 → 3.5 s at twice, and 3.2 → 2.5 s at five times |
| After starvation the rate doubles each second, up to the planned mail | Reports saved in time, in `TestStarvingALargeShapeMultipliesNothing`: 87 → 99.5% |
| A backlog goes by lots once it is old, and not once it is long | One dip of the pace had put the mail of an epoch's end behind all of the next |
| A pressed peer bears half as long a queue on its lines | Alone: the slowest listing after twenty times, 9.0 → 5.8 s |
| Earlier epochs' mail waits for a strain under 0.7 | Alone, in four seeds: that listing 4.9 to 9.3 → 4.6 to 6.5 s. 4 to 7% less of that mail is ever listed |
| All recounts wait while mail is held back and first proofs go again | 28 simulated peers on full cores, after a cut: late listings 80 → 33, and late counts 271 → 208. With more room it changes nothing. We could not make them collapse as 1,000 real ones did |

## Surges

32 peers, of which a quarter lie about the pace, get too much mail for two epochs. The best rate is that at which all mail is saved too. Offered a little more, the slow cores list 8% more than that.

| simulated | hops | offered | listed, of the best: both epochs | the second | stale | slowest listing, from an epoch after the relief |
|---|--:|--:|--:|--:|--:|--:|
| lines of 1 Mbit/s | 2 | 2 times | 112% | 123% | 0 | **5.0 s** |
| | 1 | 5 times | 134% | 134% | 0 | **4.0 s** |
| | 2 | 20 times | 126% | 92% | 0.06% | **5.3 s** |
| a quarter of the cores | 1 | 2 times | 99% | 89% | 0 | 0.8 s |
| | 2 | 2 times | 89% | **71%** | 0 | 0.8 s |

| real processes, left one core of four | hops | offered | listed, of the most in any run | stale | slowest listing, from two epochs after |
|---|--:|--:|--:|--:|--:|
| | 1 | 2 times | 100% (67 a second) | 0 | 1.4 s |
| | 1 | 6 times | **76%** | 0.05% | 1.7 s |
| | 2 | 2 times | 94% (of 62) | 0 | 1.4 s |
| | 2 | 5 times | **73%** | 0.01% | 1.7 s |
| | 2 | 15 times | **48%** | 0.16% | **4.0 s** |

**The aim of four fifths, and of full speed an epoch later, is met only in part.**

- Where cores are the limit, taking mail in and logging it comes first. At twice the capacity it has two fifths of a simulated core, and at five times only a quarter of the best is listed.
  Refusing mail would not help, as holders would not refuse the same items.
- On thin lines, held mail and its recounts keep the lines full for two more epochs. A listing takes 1 s there without them.
- At twenty times, the first two seconds' mail is out before any wait shows. With three other seeds, 1.1 to 1.7% of the answers were stale, where the test allows 1%.

`siege` with 140 real processes on three cores still had 12% of its answers stale. At a pace of 1, updates, frames and the liars' junk alone filled those cores.

## Faults of our own

- The queues' wait was that of the median link among those that had brought work. On a quiet network those are the liars', who then set the pace. Silent links now count.
- Liars who were most of a committee could strain all of it by slow echoes. Its words and the liars' were then a median. The neighbours outside it must now agree.
- After one late tick, a large relay went by its own low word for seconds, though all its neighbours had room.

## What failed

| tried | outcome |
|---|---|
| Waits that stretch by degrees, with the strain (`449499bf`) | 1 to 6% fewer listings, and slower ones after the relief |
| A starved peer heeds its jurors at once (`765f664c`) | Those 140 processes: 7% stale, and half as much listed. Liars are often most of a peer's jurors |
| A slow start for each holder, from 56 a second ("Try a slow start for each holder") | Twenty times: under 1% stale in three seeds of four, for one. But every burst would wait, and warn of an overload |
| Counting the mates' links only as far as the others bear them out | Batches fill those first. A third more was listed, and the slowest took 9 to 10 s |
