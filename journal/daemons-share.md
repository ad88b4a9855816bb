# The daemon's share of a node's CPU

**The problem.** A thousand peers fit 32 cores only at 2.5% of a core each, and the prototype's whole peer takes 1.8%. We wanted all that the daemon does
(links, syncs, waking, the API, the collector) to take under 1.2% under load, and an idle node 0.6%. **Both are missed:** they take 1.8%, and 0.6 to 0.8%.

All figures are hundredths of 1% of a core, on four cores of a busy machine. One run each, unless it says otherwise.

## Where it goes

`perf` on the 42 honest peers of `tallylab trace siege --nodes 63 --size jury_size=21`, which have 62 links each. Signatures and the roles' logic are left out.

| | before | after | what is left |
|---|--:|--:|---|
| syncs, and the mark | 53 | 28 | six a second, for clients and updates; each waits for the disk four or five times |
| sockets, in the kernel | 42 | 38 | 190 frames a second, and as many acknowledgements |
| TLS and framing | 23 | 19 | |
| the API | 27 | 25 | seven calls a second, each on cold code |
| the scheduler and the monitor thread | 36 | 25 | 135 switches a second, where there were 218 |
| decoding, queues and filling frames | 20 | 15 | |
| the collector, reading the log, and the rest | 36 | 28 | |
| **all** | **237** | **178** | other runs gave 230 and 254 before, and 184 after |

Nearly all of it is misses of the cache: a node works for 2 ms, and then waits for 48 while others use its core. So code that is merely looked at in each tick is dear, and a benchmark shows little.

## What each change gained

| change | gain | how it was measured |
|---|--:|---|
| a busy member's seals wait for syncs that come anyway | 44 | the profile of a first version, with 9.8 and 5.6 syncs a second |
| `SCHED_BATCH` (`8a23b317`) | 60 of 680 | 440 peers on 32 full cores, two runs each. Nothing takes a core from a tick, so it ends with warm caches |
| the program in huge pages (`8a23b317`) | 7 | half of the nodes of a network with it, and the other half in a second network |
| the inbox sorts by sender only if a tick may not serve all (`622f14f1`) | 3; among 1,000 we reckon 13 | the profile; `BenchmarkCarryingProbes` went from 141 to 75 µs a tick, and from 70 to 15 kB |
| links are looked at only when one can be silent (`e05cf597`) | 4 | idle networks side by side |
| periodic chores share a clock (`352d8896`) | 1 | the same; 53 switches a second became 41 |
| the mark is written without reflection (`213c389a`) | 3 | the profile |
| a call's stack is grown once | 2 | the profile |
| an idle peer ticks half as often (`a045d1cc`) | 12 of 75, when idle | side by side |

Three more are too small for us to measure apart: frames are allocated once, gossip looks at its partners only when one may have something due, and a new neighbour is dialled from one end.

An idle node among 63 took 0.76% and takes 0.63%, where several such networks share four cores. Alone it cost a quarter more, we suppose because its core falls asleep. BLS is 18 of that, and heartbeats about 33.

## What did not help

None of these was committed: each is a flag or a few lines.

- **Profile-guided optimisation cost 6 to 7% more,** in two runs beside a control, with a profile of 42 loaded nodes. We suppose that inlining makes cold code longer.
- **Preparing the log's files.** An append and a sync take 130 to 160 µs and 4.7 waits. After `fallocate` they take 5 to 15% less, and over zeros 8 to 30% less, for twice the writes.
  Direct writes over zeros took 45% less, but leave nothing cached. The disk gave 8,000 to 10,000 syncs a second whatever we did, and 1,000 peers need 6,000.
- **Edge-triggered epoll** gained 1, and needs a rule of its own for a link that closes.
- **Huge pages for read-only data, and for all of the heap,** gained 2 for 2 MiB.
- **A fast path for carried probes** was not needed: their cost was the inbox's.
- **Waking an idle node only for urgent frames.** The kernel cannot tell them from heartbeats, of which 62 come in a second.

## Frames

Among 210 simulated peers under `siege` a peer sends 198 a second. Heartbeats cause 46, slots 39, announcements of updates 26, reports on their holder's own path 19, announcements of proofs 13, and a dozen kinds the rest.
The design's 90 needs a turn of a second, which [costs 0.35 s](wheel.md) of a time to flag that has none to spare.

We tried telling fewer mates of each update, and choosing them by its digest so that each mate is told equally often. Simulated likewise, with more jurors:

| mates told | frames a second | flag p50, p99 (s) |
|---|--:|--:|
| **8, at random** | 238 | 0.76, 1.35 |
| 6 | 234 | 0.75, 1.35 |
| 5 | 231 | 0.78, 1.36 |
| 4 | 226 | 0.78, 1.36 |

Four would save about a hundredth of a node's CPU. We kept eight, without trying harder attacks: announcements are how an update arrives where liars have cut its tree.

## A client's wait

One client posts one stamp at a time to one of seven idle nodes, on a disk that others kept busy; a bare sync took 1.6 to 2.3 ms. Three runs:

| `POST /v1/observations` | p50 (ms) | p99 (ms) |
|---|--:|--:|
| without a pause | 0.7 to 0.9 | 7 to 11 |
| 13 ms apart | 2.7 to 4.5 | 15 to 19 |
| the same, before these changes (two runs, beside those) | 2.0 to 2.4 | 11 |
| among 48 peers under `siege`, eight clients, one run | 1.8 | 15 |
| the same with `wait=saved` | 230 | 1,520 |

We take the lost millisecond for the price of `SCHED_BATCH`, and did not test that.

## Memory

With five-minute epochs a member holds 880,000 reports, however large the network. We reached 835,000 sooner, with `siege --nodes 21 --rate 56 --epoch 150s`.
**A node then had 94 MiB, and the largest 105; the target is 80.** It began at 40, of which 17 are the program's shared pages, and each report added 65 bytes.
Of the heap, slots are 39 bytes a report, the terms of sums 10, and provers' watches 6. Among 1,000 the list is longer too.
To reach the target, the indexes of the two closed epochs must go to the disk. That is not built.
