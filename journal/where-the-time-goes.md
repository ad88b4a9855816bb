# Where the time goes

**The question for many machines.** On 32 cores, 1,000 nodes list nothing under the new counting plane, so that run shows only a queue. Where does a listing's time go among 1,000 when CPU is not the limit, and what does a node then cost?
Among 500, an honest node takes 6.5% of a core and a liar 4%, so 1,000 need about 60 cores. The tunnels between machines took another 20 in [earlier runs](three-sites.md), and times grow from 70% busy. So we take 20 machines of 8 cores.

## The first table

The main job is `siege` with a third lying, and the settings of `init`. **The target is 400,000 relays. We ran 1,000,** since a node takes about 6% of a core, and we can borrow 2,048 cores at most.
Each column is one run of `72dba1b5` with `-tags streams`: two epochs of 20 s, on seed 5801. [The lab's page](../docs/lab.md#where-the-time-goes) has the commands.
The 20 machines are virtual, with EPYC processors of at least two kinds, and their tunnels took 36 to 39 of the cores. Only their runs had the audit.

Times are seconds since an item was offered to the holder that made it popular, for the typical item and the slowest 1%.

| | 1,000 on 160 cores | with stamps | 1,000 on 32 cores | with stamps | 200 on 32 cores | 500 on 32, stamps |
|---|--:|--:|--:|--:|--:|--:|
| **scored by 95%** | 4.1, 9.9 | 1.9, 4.7 | never | never | 1.06, 1.78 | 1.25, 2.01 |
| the limit | 0.02 | 0.02 | 0.03 | 0.03 | 0.01 | 0.02 |
| **listed by 95%** | 12.5, 17.5 | 10.8, 13.6 | never | never | 8.9, 10.1 | 9.2, 10.5 |
| the limit, which is the lease | 7.5 | 7.5 | 7.5 | 7.5 | 7.5 | 7.5 |
| violations | 4 `count`, 10 `stale` | none | all 5,351 items | all | none | none |
| the median machine busy (%) | 78 | 62 | 98 | 98 | 52 | 74 |
| an honest node's CPU (%); the limit is 1.1 | 9.5 | 5.9 | 3.6 | 3.5 | 9.2 | 4.5 |

**How we counted the limit.** One item on idle hardware needs a sync of 1 ms or so, about ten hops of 0.05 ms (1 ms between machines), and a vote of 0.6 ms from each of about 70 honest jurors. Then each honest node checks a certificate for 0.8 ms and syncs. The last two steps share the cores.
That limit cannot be had for all 130 items a second, whose certificates would take 69 cores. With 2.5 certificates a second, an item waits 0.2 s more in the mean, and 0.4 at most. The limit on CPU is the sum of signatures, frames, syncs and wake-ups, at the prices of idle hardware.

### When the nodes finished each phase

This is the main job on 160 cores. Each row is over the honest nodes that have a part in that phase.

| phase | nodes | first | half | 90% | last | with stamps: first | half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| posted by the lab | 4 | 0, 0.11 | 0, 0.18 | 0.15, 0.39 | 0.15, 0.40 | 0, 0.10 | 0, 0.15 | 0.13, 0.39 | 0.13, 0.40 |
| on the holder's disk | 4 | 0, 0.17 | 0, 0.43 | 0.30, 1.7 | 0.30, 1.9 | 0, 0.12 | 0, 0.19 | 0.16, 1.0 | 0.16, 1.0 |
| at the committee | 28 | 0.48, 1.4 | 1.0, 2.4 | 1.6, 51† | 2.1, 55† | 0.45, 1.0 | 1.0, 1.7 | 1.5, 44† | 2.3, 57† |
| proof sent | 18 | 0.53, 1.5 | 1.2, 18† | 3.2, 28† | 4.1, 35† | 0.48, 1.1 | 1.0, 2.6 | 1.3, 15† | 1.4, 16† |
| proof at the jury | 112 | 0.53, 1.5 | 1.1, 4.8 | 1.7, 7.3 | 2.9, 9.3 | 0.46, 1.1 | 0.82, 3.4 | 1.0, 4.2 | 1.3, 4.5 |
| proposed | 136 | 1.4, 4.4 | 2.0, 18† | 6.4, 33† | 7.2, 34† | 0.88, 1.6 | 1.0, 15† | 1.3, 17† | 1.5, 17† |
| certified | 135 | 3.1, 8.7 | 3.5, 27† | 8.2, 37† | 13, 39† | 1.5, 4.2 | 1.7, 15† | 2.1, 18† | 2.6, 20† |
| scored | 667 | 3.1, 8.7 | 3.3, 9.0 | 3.7, 9.6 | 9.7, 16 | 1.5, 4.2 | 1.6, 4.3 | 1.8, 4.5 | 2.6, 5.6 |
| listed | 667 | 11.3, 16.6 | 11.9, 17.2 | 12.2, 17.3 | 14.0, 19.4 | 10.2, 12.7 | 10.6, 13.1 | 10.8, 13.4 | 11.3, 14.1 |

† These include nodes that first met the item in a later recount, or in the audit. Nothing waited for them.

The same times as steps, in mean milliseconds:

| until it is | posted | at the committee | proved | at the jury | proposed | certified | scored | buried by liars (%) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 on 160 cores | 149 | 363 | 48 | 18 | 1,031 | 1,826 | 886 | 50 |
| its slowest 1% | 204 | 705 | 81 | 62 | **3,811** | **4,363** | 1,228 | 100 |
| with stamps | 124 | 304 | 29 | 13 | 406 | 717 | 351 | 50 |
| its slowest 1% | 139 | 407 | 20 | 28 | 721 | **3,099** | 343 | 100 |
| 200 on 32 cores | 104 | 220 | 29 | 7 | 323 | 240 | 116 | 54 |
| its slowest 1% | 100 | 382 | 10 | 15 | **1,231** | 56 | 110 | 100 |

### What the nodes did meanwhile

These are per cent of the time. A node is among the last if it scores items later than the others do. Syncs and the CPU between ticks overlap the other columns.

| | lag (s) | computing | frames | CPU between ticks | stalled in a tick | woken late | asleep until its tick | a sync is open |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 160 cores: the first 90% | 0.04 | 7.0 | 0.65 | 1.3 | 15 | 2.7 | 74 | 3.6 |
| the last 10%, on 6 machines | 0.77 | 10.0 | 0.74 | 1.3 | 45 | 4.6 | 40 | 9.1 |
| the last node | 2.6 | 13.3 | 0.77 | 1.1 | 58 | 5.3 | 23 | 7.2 |
| with stamps: the first 90% | 0.01 | 3.8 | 0.63 | 1.2 | 4.6 | 1.7 | 89 | 1.9 |
| the last 10%, on 4 machines | 0.22 | 5.2 | 0.72 | 1.5 | 25 | 5.6 | 64 | 6.8 |
| 32 cores: the first 90% | | 2.8 | 0.41 | 0.4 | 62 | 5.1 | 30 | 18 |
| with stamps | | 2.5 | 0.46 | 0.4 | 55 | 6.0 | 36 | 15 |

### Why the last were last

- **On 32 cores the machine is full.** Nodes wait for a core for two thirds of the time, juries certify next to nothing, and all are stale. Each needs less to do.
- **The last nodes were on slower machines,** which were over 90% busy where the median was 78%.
- **The last items were all buried,** and waited at the jury. A ballot that liars boycott needs most of the honest jurors, and so waits for those on the slow machines.
- **Claims double a juror's work.** Among 500, a juror took 13% of a core, and 6 of those went on verifying proofs, mostly recounts. They were a fifth of every node's bytes.
- **Among 200 the nodes mostly sleep,** and an item waits for timers: its path's slot, the lead's beat, and a dozen ticks. The slowest 1% came at a change of jury, and waited for an honest rank to take the lead.
- **The disk is not the cause.** We had guessed that scoring waits for a needless sync. A sync took 4 ms among 200, and the first node scored an item 10 ms after the first juror had its certificate.

**The second question for many machines.** Do the day's changes let 1,000 nodes with the settings of `init` keep every promise on the same 160 cores, in three runs? If so, what gives way first in a network three times as large?
