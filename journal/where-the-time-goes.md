# Where the time goes

**With the settings of `init`, 1,000 nodes on 160 cores now score an item in 2.0 to 4.6 s at p99, where they took 9.9. On 32 cores [700 hold](#the-third-table), and 1,000 do not. 3,000 collapse on 640 cores.**
All figures are of `-tags streams`. The default build has the changes to the jury and the scheduler too, but we did not time it again.

**The question for many machines.** On 32 cores, 1,000 nodes list nothing under the new counting plane, so that run shows only a queue. Where does a listing's time go among 1,000 when CPU is not the limit, and what does a node then cost?
Among 500, an honest node takes 6.5% of a core and a liar 4%, so 1,000 need about 60 cores. The tunnels between machines took another 20 in [earlier runs](three-sites.md), and times grow from 70% busy. So we take 20 machines of 8 cores.

## The first table

The main job is `siege` with a third lying, and the settings of `init`. **The target is 400,000 relays. We ran 1,000,** since a node takes about 6% of a core, and we can borrow 2,048 cores at most.
Each column is one run of `72dba1b5` with `-tags streams`: two epochs of 20 s, on seed 5801. [The lab's page](../docs/lab.md#where-the-time-goes) has the commands.
The 20 machines are virtual, with EPYC processors of at least two kinds, and their tunnels and kernels took 36 to 39 of the cores. Only their runs had the audit.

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

## What each change gained

Simulations are `siege` among 100, with epochs of 12 s and hardly any flood, on seeds 1 to 4. They overstate the tail at a change of jury.

| change | before | after | measured by |
|---|--:|--:|---|
| A juror fetches an announced proof at once. It had waited a round trip for its own path | p50 0.98 to 1.02 s; p99 2.19, 2.09, 1.65, 1.49 | 0.91 to 0.93; 2.04, 2.05, 1.48, 1.48 | simulation |
| Then later ranks allow the lead 300 ms less | as above | p50 the same; 1.74, 1.80, 1.45, 1.45 | simulation |
| Then a juror tells the lead of each proof that a member has sent it. That gains little alone, but is the ground for the shorter wait | as above | 0.90 to 0.92; 1.80, 1.60, 1.50, 1.36 | simulation |
| Then a carrier passes reports on a round trip after its slot, and not four ticks | as above | 0.83 to 0.86; 1.80, 1.62, 1.56, 1.43 | simulation |
| Those four together, in three sites | 1.46 to 1.50; 2.56, 2.65, 2.17, 2.24 | 1.33 to 1.36; 2.34, 2.15, 2.00, 2.12 | simulation |
| Pages stay packed, and judging or shelving a report allocates less. The two commits were not timed apart | 4.78% of a core; 20.3 GB allocated | 4.45%; 11.6 GB | two networks of 42 side by side, once; a simulation of 63 |
| **The node asks Linux for slices of 20 ms** | p50 3.4 s, p99 5.9; 3.50% of a core; stalled for 16% of the time | 1.9 s, 3.0; 3.16%; 1.6% | 750 with stamps on 32 cores, one run each |
| The lab parses an update's certified items once | a sixth of the lab's CPU among 48 | not measured | its profile |

The slice was the surprise. We had taken *stalled in a tick* for a plain want of CPU. But a tick that checks a certificate is longer than Linux's slice of 3 ms, so each hop of a listing waited twice for a core, and came back to cold caches.
We did not measure what the longer slice costs a lookup on a machine that other programs fill.

### What lost, or was not built

| idea | result |
|---|---|
| Score before the update is synced | Not built: a sync takes 4 ms |
| [Three times the garbage between collections](trials/more-garbage.patch) | 3.10% of a core against 3.16, for 11 MiB more. Among 1,000 the collector fell from 9 to 6 or fewer hundredths of a per cent, and page faults rose from 5 to 26, on commits a few apart |
| Voters ask the proposer for a proof at once | Ballots were 25 ms shorter in the simulation, but the lead would serve more of the jury |
| Later ranks propose as soon as the lead's beat omits an item | Not built. Voters wait 500 ms for the lead too, so by arithmetic it gains 100 ms at most |
| Wake for work, and let heartbeats ride on other frames | Not built. Under load nearly every tick has frames, and waking is 0.1% of a core. An idle node was not measured again |
| Check a certificate only when a lookup needs it, or a head has vouched for it | Not built: a peer would pass forged updates on, and one that is watched must check them all anyway |
| A witness that spares the final exponentiation | Not built. It would save a third of a check, but we reckon that making it takes the proposer some 50 ms |

## The second table

**The second question for many machines.** Do the day's changes let 1,000 nodes with the settings of `init` keep every promise on the same 160 cores, in three runs? If so, what gives way first in a network three times as large?

These are runs of `ef70fdca`, which also has others' work on [floods](junk.md) and [overload](overload-in-streams.md). The machines were new ones, and some lacked AVX-512, so the two tables are not of the same hardware.

| | 1,000 on 160 cores | again | again | with stamps | 3,000 on 640 cores |
|---|--:|--:|--:|--:|--:|
| **scored by 95%**; the limit is 0.02 | 1.39, 2.77 | 1.71, 4.62 | 1.25, 1.98 | 1.24, 2.25 | 53, 72 |
| **listed by 95%**; the limit is 7.5 | 9.4, 10.9 | 10.0, 12.9 | 9.1, 10.4 | 9.2, 10.6 | 55, 73 |
| `saved`, p99 | 8.9 | 10.7 | 8.7 | 10.4 | 34 |
| violations | none | **2 `stale`** | none | none | **all 6,836 items; 1,998 `stale`** |
| the median machine busy (%) | 69 | 68 | 63 | 57 | 92 |
| an honest node's CPU (%); the limit among 1,000 is 1.1 | 8.1 | 8.2 | 7.5 | 5.6 | 18 |

The phases are those of the middle run, which is the first column:

| phase | nodes | first | half | 90% | last |
|---|--:|--:|--:|--:|--:|
| posted by the lab | 4 | 0, 0.10 | 0, 0.16 | 0.13, 0.33 | 0.13, 0.35 |
| on the holder's disk | 4 | 0, 0.12 | 0, 0.19 | 0.15, 0.67 | 0.15, 0.69 |
| at the committee | 28 | 0.33, 0.82 | 0.77, 1.4 | 1.1, 2.0 | 1.2, 3.0 |
| proof sent | 13 | 0.35, 0.89 | 0.75, 1.3 | 1.1, 9.1† | 1.1, 9.7† |
| proof at the jury | 78 | 0.36, 0.91 | 0.58, 1.3 | 0.72, 3.0 | 0.86, 3.2 |
| proposed | 97 | 0.69, 1.5 | 0.75, 1.9 | 0.95, 14† | 1.0, 14† |
| certified | 97 | 1.2, 2.4 | 1.3, 3.1 | 1.5, 15† | 1.6, 16† |
| scored | 667 | 1.2, 2.4 | 1.3, 2.6 | 1.4, 2.7 | 1.7, 3.5 |
| listed | 667 | 8.9, 10.4 | 9.2, 10.7 | 9.4, 10.9 | 9.6, 11.1 |

| mean ms until it is | posted | at the committee | proved | at the jury | proposed | certified | scored | buried (%) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| all items | 114 | 205 | 24 | 14 | 336 | 475 | 229 | 50 |
| the slowest 1% | 144 | 473 | 42 | 14 | 724 | **1,185** | 342 | 100 |
| those of the worst run | 180 | 687 | 53 | 18 | 771 | **2,463** | 949 | 100 |

| % of the time | lag (s) | computing | frames | CPU between ticks | stalled in a tick | woken late | asleep until its tick | a sync is open |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the first 90% | 0 | 5.9 | 0.68 | 1.3 | 4.4 | 2.4 | 87 | 2.8 |
| the last 10%, on 13 machines | 0.06 | 6.0 | 0.69 | 1.3 | 7.4 | 4.8 | 81 | 5.2 |
| those of the worst run, on 6 | 0.39 | 6.9 | 0.69 | 1.2 | 18 | 7.0 | 67 | 11 |

The last nodes did hardly more work than the rest, and waited longer for a core. The last items were buried, and waited for the slowest of the honest jurors.

### On one machine of 32 cores

No run had the audit. The last column is the core-seconds that the host withheld, which slows a full machine much.

| nodes | commit | scored: p50; p99 (s) | violations | an ordinary node (%) | withheld |
|---|---|---|---|---|---|
| 500, seed 5802, in turn | `72dba1b5` | 11, 41, 11; 57, 60, 53 | 2,682 to 2,778 of 2,778 late, and nearly every node `stale` | 5.3, 5.2, 5.4 | 360, 516, 211 |
| | `98b1f51e` | 4.4, 2.1, 2.8; 14.7, 5.1, 5.8 | 1 `count` and 1 `stale`; none; none | 4.4, 4.3, 4.4 | 582, 253, 238 |
| 500, seed 5801 | `72dba1b5` | 4.3, 4.6; 7.3, 8.3 | none | 5.2, 5.2 | 1, 5 |
| 600 | `9149a8c9` and both switches | 2.4; 33 | 1,626 late, 115 `stale`: nodes refused mail | 3.9 | 11 |
| 600 | `0ed26824` | 2.0; 6.2 | none | 4.1 | 1 |
| 700 | `0ed26824` | 12; 28 | 2,559 late, 12 `count`, 191 `stale` | 3.4 | 39 |
| 750, stamps | `9149a8c9` and the slice | 1.9; 3.0 | none | 3.2 | 1 |
| 850, stamps | `0ed26824` | 6.1; 26 | 381 late, 34 `count`, 167 `stale` | 3.2 | 106 |
| 1,000, stamps | `9149a8c9` and both switches | 10; 50 | 4,474 late, 332 `count`, 667 `stale` | 2.9 | 3 |
| 1,000, stamps | `0ed26824` | 19; 62 | 3,347 late, 690 `count`, 203 `stale` | 2.6 | 60 |
| 200 | `9149a8c9` | 0.91; **1.46** | none | 5.2 | 6 |
| 200, on [the manual's trace](../docs/performance.md#time-to-score) | `0ed26824` | 0.91, 0.88; **1.76, 1.59** | none | 4.7, 4.3 | 6, 1 |

## What stands in the way

- **Of 1.5 s among 200: one change of lead in an epoch.** In both runs of the manual's trace, the slowest 1% were all buried and came at t = 60 s, where a new jury begins. They waited 0.8 and 1.0 s to be proposed, and the mean item 0.24.
  Simulations show a lying first rank there, which the next honest one must wait out. We expect that to be far under 1% of the items in epochs of five minutes, but have not run those.
- **Of 1,000 on 32 cores: about two fifths of the CPU.** The machine holds while its nodes take some 26 cores, and 600 take that. With stamps 750 do.
  Among 1,000 with stamps, an ordinary node's 2.5% is logic 0.66, pairings 0.39, Ed25519 0.39, memory and maps 0.37, and a long tail. No function of ours has a tenth.
  With claims a node takes in twice the pages, and a juror spends 3.3% on verifying proofs. So the rest must come from moving and proving fewer reports, and not from tuning.
- **Of twice the limit: timers.** Nodes sleep for nine tenths of the time. The slot, the beat and a dozen ticks are most of an item's 1.3 s, and each is there to save CPU.
- **Of 3,000 nodes: verifying at the jury.** Jurors dropped 853,000 first proofs unverified, and a node took 18% of a core. No answer was wrong.
  At that size claims are drawn, and by the core's own prices a draw costs seven signatures. That is our guess at the cause: we took no profile, and `tallylab time` had not finished that history after 150 s.
  So we did not run 10,000, which would also have needed over 2,000 cores.

The borrowed machines took 124 core-hours in all.

## The third table

This is one machine of 32 cores, after streams had become the only plane, and after a round of savings in the plane, the jury and [the ticks](naps.md). [The next section](#each-workload-once) has the times of every workload.
Figures are hundredths of a per cent of a core, by `contrib/bench/measure.py --profile ROLE:purposes`, with the kernel. Each half is of `siege` with the settings of `init`, at the largest size that held. The runs are on different seeds, and each column is one run.

| purpose | 600 at `0e84d49d`: ordinary | juror | liar | 700 at `09a9905a`: ordinary | juror | liar |
|---|--:|--:|--:|--:|--:|--:|
| counting | 174 | 183 | 147 | 108 | 112 | 101 |
| shelves | 38 | 41 | 28 | 28 | 28 | 22 |
| proofs | 33 | 47 | 15 | 23 | 40 | 14 |
| the jury | 6 | 266 | 13 | under 4 | 380 | 12 |
| certificates, and BLS that lost its stack | 36 | 42 | 2 | 51 | 57 | under 4 |
| frames | 42 | 57 | 55 | 41 | 63 | 51 |
| HTTP | 19 | 21 | | 19 | 18 | |
| syncs | 21 | 20 | 2 | 14 | 11 | under 4 |
| the collector | 19 | 45 | 12 | 13 | 40 | 6 |
| waking | 14 | 16 | 2 | 13 | 15 | under 4 |
| the rest | 37 | 67 | 55 | 38 | 65 | 53 |
| **all** | **439** | **805** | **331** | **348** | **829** | **259** |
| how many | 328 | 72 | 200 | 398 | 69 | 233 |
| updates a second | 2.2 | | | 3.1 | | |

- **An ordinary node and a liar each cost a fifth less,** nearly all of it in the plane. The first run also broke promises, and so had fewer certificates to check.
- **A juror costs no less,** since its work grows with the network's campaigns. Another run among 600 gave it 942, with 381 for the jury.
- **1,000 nodes at these prices need 36 cores:** 21 for ordinary nodes, 6 or more for jurors, 8.6 for liars and 1 for the lab. The machine holds up to about 26.5, so a quarter is still missing.
- **With the default epoch the tail is short.** With five-minute epochs 600 nodes scored in 1.6 s at p99, on a machine that was 76% busy. That run timed only its first minute's items, so no change of jury is in it.
  An earlier run of that length, among 48 on a shared machine, had 22 violations of `stale` from the end of its first epoch. Its disk was holding calls for up to 10 s then, and the quiet run passed that moment with a stale share of 0.02% in all.
- **The machine is late well before it is full.** At 77% busy the median tempo was already 1.5 to 1.9. We suppose that is because every node checks the same certificate within a few ticks.
- **With stamps, 1,000 nodes [do worse than at `546f15f5`](a-full-machine.md),** though an honest one takes a tenth less. The liars take nearly two cores more, and the machine's work over a whole run rose from 2,250 core-seconds to 2,640. In the worst run nodes said that their disks were behind. We took no profile of it, and do not know the cause.

## Each workload, once

Each row is one run of `09a9905a`, with the settings of `init`, on one machine of 32 cores. Epochs last 20 s unless the row says otherwise.

| workload | nodes | time to score: p50, p99 (s) | target, p99 (s) | time to flag, p99 (s) | `saved`, p99 (s) | CPU (%) | kB/s in | machine busy (%) | violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `siege --epoch 5m` | 600 | 1.0, 1.6 | 2 | 18.3 | 9.7 | 4.4 | 336 | 76 | none |
| `siege` | 700 | 2.2, **5.7** | 2 | 15.0 | 23.7 | 4.2 | 318 | 84 | none |
| `siege` | 850 | 8.8, **42** | 2 | 50 | 27.8 | 3.7 | 312 | 90 | **700 of 4,210 items late, 127 `count`, 101 `stale`** |
| `siege` | 1,000 | | 2 | | 33.6 | 3.3 | 253 | 97 | **every item late, every node `stale`** |
| `siege --fakes 500` | 600 | | 4 | | 28.1 | 5.7 | 513 | 96 | **every item late, every node `stale`** |
| `peak` | 600 | 3.0, **5.2** | 4 | 15.4 | 27.0 | 4.6 | 353 | 81 | none |
| `rosters --epochs 4` | 500 | 1.3, **21** | 4 | 33 | 23.6 | 4.9 | 296 | 77 | **3,672 of 5,885 items late, 348 `stale`** |
| `hostile --epochs 3` | 600 | | 4 | | | | | | **the run had not ended after 200 s** |

The targets are for 1,000 nodes, so **every one is missed.** No run that ended listed an item falsely. Only the run of 700 had the audit of promise 3.
The run with five-minute epochs was stopped after 6 minutes. So its times are of the 1,886 items that became popular in about its first minute, and it left 20,771 later ones unjudged.
