# Why 1,000 nodes did worse than the last release's

**Two queues in Linux held nodes up while the disk and three or four cores were idle. Neither is in the protocol, and neither mend changes a message.**
A thread now has short slices while it syncs, and on a crowded machine the lab has cores of its own. **That did not make 1,000 nodes reliable:** see [what came of it](#what-came-of-it).

## The problem

Under `siege` among 1,000 with stamps, on 32 cores, the p99 time to flag was 55, 55 and 41 s, where `546f15f5` had 78, 16 and 20. With the settings of `init`, 850 collapsed.
We had taken that for a want of CPU. But profiles gave an ordinary node 2.5% of a core and the whole machine 27 to 28 cores, and no function stood out.

So we followed runs in steps of a few seconds (`contrib/bench/measure.py --timeline`). Nodes were at their slowest tempo with three to five cores idle. In some runs their ticks were only 5 ms late, and a third said that their disks were behind. In others the disk was well, and a few nodes had waited so long for a core that they took it for a pause.

All trials are of that trace, on seed 9621, without the audit, and each figure is one run. They have the switches of [two patches](trials/a-full-machine): `switches.patch` is on `ee11073a`, and `placing-the-lab.patch` on `df6f5989`.

## The disk

This was [the old convoy](write-convoy.md) in Linux's throttle on writes, as far as we can tell without having sampled what the threads waited for. A woken writer holds one of a dozen places until it gets a core.
Since the release, nodes [ask for slices of 20 ms](where-the-time-goes.md#what-each-change-gained), so that wait is longer. And streams write 130 to 160 kB a second, so a sync that is a second late is too long for the ring, and syncs every file.

| | runs with a convoy | threads blocked, at the 90th percentile | writes a second, at the least |
|---|--:|--:|--:|
| as it was, or with a ring of 4 or 8 MiB for syncs of up to 1 MiB | 5 of 6, two of them among 850 with `init` | 650 to 810 | 810 to 1,700 |
| the syncing thread has a real-time priority | 0 of 5 | 2 to 4 | 3,400 |
| **it has the ordinary policy, and slices of 100 µs** | 0 of 7 | 1 to 8 | 4,500 |

The last needs no privilege, and was no worse. A thread of its own with short slices [had failed before](write-convoy.md#what-we-tried), when other threads' slices were 3 ms. We do not know why it works now.
**By itself it does not keep the promises:** the one run with nothing else had a p99 of 35 s, though its host also withheld three cores for 16 s.

## The cores

The lab runs at the highest priority, so that a full machine cannot slow the trace. One of its threads then weighs as much as 87 nodes, and Linux shares threads out by weight.
As we read it, the kernel empties every core on which the lab has lately run, and piles those nodes on the others. We did not trace the scheduler; the evidence is these runs, which all have the short slices.

| | quick jurors | time to score: p50, p99 (s) | time to flag, p99 (s) | nodes `stale` | the lab fell behind by (s) |
|---|---|--:|--:|--:|--:|
| as it was | no | 2.3, 27 | 35 | 541 | |
| | yes | 3.6, 14.7 | 24 | 67 | |
| the lab at a niceness of −5 | no | 2.6, 5.7 | 15.8 | 0 | **2.0** |
| | yes | 2.9, 6.5 | 15.8 | 0 | **6.8** |
| and a ring of 4 MiB | yes | 2.5, 5.1 | 14.5 | 0 | **2.7** |
| the lab and the liars on 9 cores, and the nodes on 23 | yes | 2.2, 3.7 | 13.3 | 0 | |

These were stopped 28 s after their mail had ended, so they leave a fifth to a half of the items unjudged.

A lower priority weakens the load. Nine cores would cap the liars under a dearer attack, though here they took 7.0 cores where they had taken 7.0 to 7.6. So we built neither: **the lab has three cores, the nodes the other 29, and the liars all 32.** The lab and the liars keep their priorities.
This gain is the lab's, and no operator sees it. The release's lab has the same fault, so a part of what we now gain over it is not the node's.

## What came of it

On a new seed, with the audit, `dbccf11f` had a p99 time to flag of [59, 44 and 17 s](../docs/performance.md#on-one-machine), and the release 136, 37 and 19. That is far from the trials' 13 to 16 s.
The division of cores that we built had not been timed before, and the seed and the machine were new too.
The machine was 91 or 92% busy, with only one or two cores idle once the second epoch had begun, so CPU now seems to be the limit. The liars take 7.6 cores, where the release's take 5.5. The trial with nine cores for the lab and the liars is the one to repeat.

So we timed the division by itself: `6c4ff477` in turn with the same commit less `f277fb07`, on seed 8117, without the audit. The host withheld at most 8 core-seconds from a run, and no item of 5,335 was late in any.

| | time to score, p99 (s) | time to flag, p99 (s) | violations of `count` | of `stale` |
|---|--:|--:|--:|--:|
| the lab shares the nodes' cores | 17, 6.9, 18 | 26, 16, 26 | 11, 0, 18 | 2, 1, 28 |
| **it has three of its own** | 7.5, 7.0, 8.5 | 17.6, 16.6, 17.8 | 1, 0, 0 | 0, 0, 0 |

The division stays. It was much better in two pairs and level in the third. So it does not explain the two bad runs above, whose cause we do not know.

## What lost

| idea | result |
|---|---|
| A larger ring | A fifth fewer writes, for 1 to 2 MiB. It did not prevent the convoy, and after the short slices its gain was within the noise |
| Stagger the slow lane of names. At tempo 4 every link of the network sends it in the same beat of four | We expected the machine to be overfull in one second of four. With no stagger, the threads that waited for a core were 540 to 590 in every half beat. The p99 time to flag was 31 s without it, and 30 with it |
| Quick jurors: they keep their short ticks at any tempo, unless they are strained or starved | 0, 8 and 28 items were late, against 1,270 and 1,398, before the lab had cores of its own. After that it gained nothing that we could see. `TestLargeRelaysConfirmNoMoreThanIsListedInTime` failed with it |
| Jurors stay quick even when they are strained | Among 850 with `init`, the median time to score went from 2.1 to 14 s, and jurors dropped 106,000 recounts. Both runs had a convoy |

## Wrong guesses

- We looked for a loop in the protocol first: a doubled jury, retries, or repeated Asks. Each appears once nodes are stale, but none began the trouble.
- In seven of our first twelve runs the host withheld 5 to 16 cores, and the release collapsed too. Each was among the first on a new virtual machine. We have since touched most of the memory before a benchmark, and the host has withheld little, but that may be chance.
