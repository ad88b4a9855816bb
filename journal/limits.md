# Limits in the simulator

All figures here were measured, one run each, with the first protocol, on a virtual machine (AMD EPYC, 32 cores) that other jobs were loading.

## The problem

Computing took no time in the simulator. So 10,000 seeds said nothing about a busy node, and the first protocol's collapse could be seen only on
thousands of real processes, and never twice alike.

## What to charge

| option | |
|---|---|
| time the real code as it runs | exact, but a seed would no longer replay |
| have the protocol count its own work | a part that forgot to count would look free, and each new core would need the counters again |
| **charge at the edge of the core:** signatures, frames, bytes, ticks, syncs and requests | chosen: it replays, and knows nothing of the protocol |

The price of that choice: an algorithm that is slow in itself (such as sorting one item's reports again and again) costs nothing extra. Nor is memory limited.

One mechanism serves for cores, disks and bandwidth: users queue, and take turns of 3 ms. We did not divide a resource evenly and continuously, since a process that
wakes on a full machine waits for whole time slices, and that wait is what makes its ticks uneven. Frames that a cut has held back use no bandwidth when it heals, which is too kind.

## The prices

Signatures are from `go test -bench . ./internal/lab/sim`, and the handshake from a loop over `crypto/tls` with the links' settings. The rest is from the CPU profiles of 48 real nodes under `steady`, for 40 s:
each part's time, divided by the number of frames, ticks or requests. The profiles held 17 s of the 25 s that the kernel counted, so we scaled them up. The split between a frame and its bytes is our judgement, as are 1 µs for a listed entry and 2 ns for a logged byte.

| | µs | | µs |
|---|--:|---|--:|
| Ed25519: sign; check | 13; 28 | a tick, with its wake-up | 105 |
| check a batch of n | 25 + 15 n | send a frame; each kB | 13; 3 |
| BLS: sign; pairing check | 170; 1,000 | receive a frame; each kB | 4; 14 |
| add a signature to an aggregate; a key | 60; 1 | a sync | 380 |
| a handshake, at each end | 310 | a request; each observation in it | 290; 55 |
| check n aggregates together | 550 + 550 n | | |

## Against real processes

Neither run was used to set the prices.

| | | CPU mean, busiest | flag p50, p99 (s) | mail accepted | time stale | items late |
|---|---|--:|--:|--:|--:|--:|
| `steady`, 100 nodes, CPU to spare | real | 1.12%, 2.19% | 0.75, 1.22 | 99% | 0 | 0 of 751 |
| | simulated | 0.97%, 2.45% | 0.70, 1.18 | 99% | 0 | 0 |
| five times the mail, 48 nodes pinned to one core | real | 1.95%, 2.3% | 25, 83 | 41% | 2% | 1,429 of 3,430 |
| | simulated | 2.07%, 3.7% | 54, 82 | 41% | 12% | 3,269 |

With room, the mean CPU is predicted 13% too low. Without room the simulator gets the throughput right, but collapses harder than the real thing. We have not found why. **Trust it for where a collapse begins and for comparing designs, and not for its depth.**

## The collapse

`siege` at 100 nodes needs 1.4 cores. Here they share three slow ones (`--calm --per-machine 100 --cores 3 --speed S`).

| speed | share of the CPU needed | flag p50, p99 (s) | mail accepted | time stale | of 1,169 items: late; refused so long that they never fell due |
|---|--:|--:|--:|--:|--:|
| no limit | | 1.0, 1.6 | 99% | 0 | 0; 0 |
| 0.55 | 120% | 1.7, 3.6 | 98% | 0 | 0; 0 |
| 0.4 | 87% | 42, 79 | 60% | 7% | 96; 594 |
| 0.25 | 54% | 66, 97 | 24% | 68% | 121; 1,038 |
| 0.15 | 33% | 67, 98 | 10% | 83% | 40; 1,114 |

It is a cliff: with 13% too little CPU, most items are lost. (The checker now counts refused items as late, and finds 1,135 at speed 0.4.) The real collapse, on 10,000 processes, looked alike: half the mail refused, and stale 43% of the time.
So does `hostile` at 1,000 nodes on 32 cores at half speed: 31% accepted, stale 54% of the time, and flags after 55 and 136 s. With `--starve 20s,50s`, the 100 nodes list 0.3 items a second, where about 20 become popular; they do recover in time.

## Liars who mail themselves

Of 48 nodes, 16 lie, and send each other 2,000 stamped items a second. There are 626 real campaigns.

| | flag p50, p99 (s) | campaigns refused so long that they never fell due | time stale | CPU of an honest node |
|---|--:|--:|--:|--:|
| no junk, 1.5 cores in all | 0.6, 1.0 | 0 | 0 | 1.2% |
| junk, no limits | 42, 82 | 473 | 0 | 28% |
| junk, 1.5 cores in all | 49, 94 | 404 | 7% | 3.0%: the machine is full |

The checker of the time found no violation in any of these. The present one finds 467 campaigns late in the last, and 4,169 junk items listed. What the limits add is the cost: the attack takes 23 times the CPU, which is why it filled a real machine.

## The simulator's own speed

We expected the table of links, which grew with the square of the network, and the scan of each inbox to matter. For time they hardly did: 1,000 quiet nodes took 79 s of CPU before and 77 s after, since seven tenths is the protocol's own
`Tick` and `Receive`. We tried a heap for the inbox, and it was slower than the scan (4.4 s against 3.5 s), because an inbox has only what is in flight. So the scan stays, and is skipped when nothing is due.

Links are now kept by neighbour, peers share one layout, tasks reuse their coroutines, and the memory of signatures is bounded. That lifted the cap of 5,000 nodes: 10,000 quiet ones take 13 s for each simulated second, and
had reached 11 GB when we stopped them after four minutes; most of the heap was their logs. The next large step would be to run peers' ticks on several cores, which we have not tried.
