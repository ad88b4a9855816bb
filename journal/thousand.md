# A thousand peers on one machine

**The problem.** At `958722a`, 1,000 peers under `siege` listed nothing on 32 cores. This entry has the runs at that size and below. Each change has its own entry.
All are of real processes on a virtual machine of 32 EPYC cores that ran nothing else.

## The roofline

The machine holds up until it is about 85% busy, and we allow the lab two cores. That leaves 25 for 667 honest peers and 333 liars: 2.8% of a core for each, if a liar costs two thirds of that.
By arithmetic, an honest peer could do with 1.4%: pairings 0.35, Ed25519 0.43, waking 0.38, frames 0.16 and syncs 0.08.

## Runs on the way

One run each, of `siege` for two epochs. Those from `c8186595` on had epochs of 15 s, and no audit.

| commit | peers | flag p99 (s) | CPU of an honest peer | machine busy | |
|---|--:|--:|--:|--:|---|
| `958722a` | 300 | 2.14 | 10.6% | | |
| | 1,000 | | | | lists nothing |
| `e7f529c7` | 300 | 1.86 | 8.2% | | |
| | 1,000 | | | | all 4,758 items late; `stale_share` 0.81 |
| `5545b4c5` | 400 | 1.78 | 6.6% | | `saved` p99 3.0 s, 272 kB/s, 41 MiB |
| | 460 | 4.9 | | | no violation |
| `c8186595`, two runs | 400 | 2.0, 1.9 | 6.9%, 6.7% | 81%, 77% | 290 kB/s |
| | 440 | 6.4, 6.0 | 6.9%, 6.8% | 89%, 87% | 1 and 2 peers stale for too long |
| the same, at `--rate 2` | 1,000 | 20, 52 | 3.4%, 3.2% | 97%, 98% | every item late |
| `35b5514f` | 440 | 4.3 | 6.9% | 88% | |
| `6eb8f416` | 440 | 2.5 | 6.7% | 84% | |
| `3259d656` | 520 | 34 | 6.1% | 95% | 997 of 2,141 items late; the host took 125 s |
| the same, with `SCHED_BATCH` | 520 | 29 | 6.1% | 93% | 45 late; 103 s |
| | 600 | 48 | 5.6% | 96% | 2,296 of 2,673 late |
| and at `--rate 2` | 1,000 | 7.8 | 3.3% | 93% | none late; 14 peers stale for too long |
| `c27fd2c1` with timing lines: the narrow jury | 480 | 1.8 | 5.6% | 76% | |
| | 540 | 14 | 5.8% | 88% | 10 stale |
| and at `--rate 3` | 1,000 | 41 | 3.4% | 94% | every item late |
| `201b33e6` | 540 | 11 | 5.7% | 87% | no violation |
| | 620 | 35 | 5.3% | 93% | 928 of 2,795 late |
| | 1,000 | 74 | 3.4% | 99% | three epochs; every item late |
| `a045d1cc` | 540 | 11 | 5.7% | 88% | 2 stale |
| `734167c1` | 600 | 33 | 5.6% | 96% | 709 of 2,498 late |
| | 520 | 59 | 4.4% | 97% | every item late; the host took 756 s, ten cores |
| `3e79ccca` | 440 | 3.9 | 6.0% | 80% | no violation; the host took 128 s |
| `929f056c` | 600 | 52 | 5.4% | 96% | 2,438 of 2,461 late; 76 s |

**A seventh of the mail already fills the machine at 1,000.** So what does not shrink with the mail decides: certificates, frames, rounds and the liars' flood.
Syncs starve first, and nodes say that their disks are behind. Then their lists grow old.

**A full machine still collapses.** Each process costs about 15% more at 540 peers than at 480, so the edge is sharp. Beyond it the pace falls, to 3 a second at 1,000, but the jury gets no relief:
first proofs take 45 to 73 kB/s where they took 9, updates fall from over four a second to about one, and nearly every node says `stale`.

Other workloads, with epochs of 15 s. The last column is how long the host kept the cores waiting.

| commit | workload | peers | flag p99 (s) | violations | host (s) |
|---|---|--:|--:|---|--:|
| `a045d1cc` | `churn`, three epochs | 460 | 2.9 | none | 63 |
| `734167c1` | `hostile` | 260 | 6.6 | none | 1 |
| `b401a3a2` | `cunning`, three epochs | 400 | 47 | 513 listed, 339 count, 9 stale | 50 |
| `3e79ccca` | | 300 | 1.4 | none | 32 |
| `929f056c` | | 400 | 25 | 1 listed, 1 stale | 176 |
| `a045d1cc` | `siege --rate 50` | 200 | 1.8 | none | 104 |
| `a045d1cc` and a try at sparing a slow jury, since removed | | 230 | 1.6 | none | 1 |
| `3e79ccca` | | 260 | 7.6 | 1 stale | 33 |
| `b401a3a2` | `siege --scheme claim` | 170 | 43 | 497 listed, 50 count, 85 stale | 24 |
| `a045d1cc` and that try | | 110 | 2.5 | none | 0 |
| `929f056c` | | 120 | 23 | 2 count | 141 |

The first run of `cunning` found A111: under `dawdle` each peer checked 25 updates a second, and not four. The simulator, with 130 peers and little mail, had kept every promise.

## From 440 to 600

One run each of `siege`, with no audit, and epochs of 15 s but for the last two rows. At `6c0eaa3c`, three runs of 600 had a p99 of 1.49, 2.17 and 1.39 s, for 3.7% of a core, and three of 1,000 had 68, 51 and 69 s.

| commit | peers | flag p99 (s) | CPU of an honest peer | machine busy | |
|---|--:|--:|--:|--:|---|
| `e5818cad` | 480 | 6.4 | 6.4% | 89% | 3 stale; the host took 46 s |
| `dea554e8` | 480 | 1.5 | 4.1% | 57% | no violation |
| | 740 | 46 | 4.2% | 91% | [syncs starved](write-convoy.md) |
| `a21b51e9` | 300 | 1.2 | 4.1% | 35% | no violation |
| | 600 | 20 | 4.6% | 84% | 39 count, 10 stale; the host took 94 s |
| | 680 | 7.5 | 4.2% | 82% | 3 stale |
| and ticks of 100 ms, beats of 800 (as in `d2f37a48`) | 600 | 3.0 | 3.2% | 56% | no violation |
| | 800 | 34 | 3.6% | 87% | 252 late |
| | 1,000 | 49 | 3.3% | 96% | every item late |
| `0682f511` without the disk's thread | 720 | 12 | 4.3% | 90% | 6 stale |
| | 840 | 17 | 3.7% | 90% | none late; 82 stale |

We hoped that longer ticks and beats would fit 1,000, at the price of time. They save about a fifth and double the time to flag, so only [a crowded machine](cold-path.md) gets the longer tick.

**Our roofline was too kind.** Beyond half busy, every cost grows by up to two fifths, and signatures most: the cores behave like hyperthreads. Times grow from about 70% busy, and not 85%.
So 1,000 need each process to cost about three fifths of what it does at `6c0eaa3c`.

Among 1,000 the pace falls to nearly nothing, and the machine stays full. BLS then takes 0.9 to 1.0% of a core, twice its calm share, and over 300 jurors work where 105 would do.

## From 600 to 1,000

One run each of `siege`, on seeds 7001 to 7102, with epochs of 20 s and no audit. [The published runs](../docs/performance.md) are of `bd84a9a2`, on other seeds.

| commit | peers | flag p50, p99 (s) | CPU | busy | violations | host (s) |
|---|--:|--:|--:|--:|---|--:|
| `a4c60e4b`, on a shared machine | 600 | 1.8, 5.0 | 4.5% | 85% | none | |
| and at `--rate 1` | 800 | 0.7, 2.4 | 2.3% | 56% | none | |
| and at the full rate | 1,000 | 44, 67 | 3.2% | 95% | every item | |
| `a4c60e4b` | 600 | 0.9, 1.6 | 4.1% | 72% | none | 9 |
| `69377713`: [the tempo](tempo.md), the ring, [narrow juries](jurys-ceiling.md), one repair budget | 600 | 1.0, 3.8 | 4.0% | 68% | none; the jury widened | 4 |
| | 800 | 1.5, 2.9 | 3.7% | 86% | none | 2 |
| | 1,000 | 13, 32 | 3.1% | 92% | 853 listed, 828 count, 665 stale | 30 |
| `d1d87e73`: roles follow the tempo, [one certificate a beat](one-certificate.md), fewer frames | 600 | 0.9, 1.7 | 3.5% | 63% | none | 47 |
| | 800 | 1.5, 3.4 | 3.5% | 83% | none | 6 |
| | 1,000 | 3.4, 11.5 | 3.0% | 90% | 116 count | 14 |
| `e04fff5d`: [hosted liars](hosted-liars.md) | 800 | 1.1, 3.3 | 3.4% | 77% | none | 11 |
| | 1,000 | 5.9, 14.7 | 2.9% | 90% | 192 count, 8 stale | 68 |
| | 1,000 | 3.7, 9.8 | 2.9% | 86% | 26 count | 5 |
| `e6aa80c5`: a floor for recounts | 1,000 | 2.5, 9.6 | 2.9% | 84% | 4 stale | 24 |
| | 1,000 | 47, 67 | 2.6% | 92% | 5,227 of 5,230 listed, 667 stale | 1,027 |

`hostile` among 600 [never started](bugs/hosted-liars-kept-a-node-stale.md) at `e6aa80c5`. These are single runs of `6d57d6ee`:

| workload | seed | peers | flag p99 (s) | violations |
|---|--:|--:|--:|---|
| `churn` | 9401 | 1,000 | 5.8 | none |
| `siege --rate 50` | 9402 | 360 | 15 | 24 count, 1 stale; the machine was only 73% busy |
| `hostile` | 9400 | 600 | | Not judged: the machine had no nftables for its partition |

**Most of that came from doing less in trouble, and not from a cheaper node.** We had reckoned on three fifths of the cost. A calm node fell by only a seventh.
A fourteenth of the mail costs over half as much, which is why holding mail back had never relieved a machine.

What is left among 1,000, in cores: ordinary peers 15.5, jurors 4.7, liars 6.0 and the lab 1.6. Of a juror's 7% of a core, 2.7 go on checking proofs.

## At the edge

Each is one run of two epochs. "Waited" is how long the host kept the cores waiting. Only those of `f39bdefb` had the audit of promise 3.

| commit | workload | nodes | seed | flag p50, p99 (s) | violations | busy (%) | waited (s) |
|---|---|--:|--:|--:|---|--:|--:|
| `93485799` | `siege` | 1,000 | 9501 | 3.2, 5.3 | none | 90 | 4 |
| `d60583e2` | `hostile` | 600 | 9502 | 3.7, 8.8 | none | 79 | 0 |
| `93485799` | `hostile` | 1,000 | 9504 | 31, 48 | 4,679 `listed`, 647 `stale` | 94 | 3 |
| `93485799` | `--rate 50` | 360 | 9402 | 1.0, 4.4 | none | 72 | 1 |
| `d60583e2` | `--rate 50` | 480 | 9505 | 2.6, 7.5 | none | 84 | 1 |
| `d60583e2` | claims | 140 | 9503 | 1.1, 4.6 | none | 63 | 11 |
| `5c2b403c` | `siege` | 1,000 | 9511 | 3.8, 6.4 | none | 88 | 27 |
| `c8c6c1b0` | `siege` | 1,000 | 9511 | 1.7, 4.0 | none | 85 | 25 |
| `5c2b403c` | `siege` | 1,000 | 9512 | 2.3, 7.6 | none | 85 | 12 |
| `c8c6c1b0` | `siege` | 1,000 | 9512 | 2.9, 6.8 | 1 `stale` | 87 | 28 |
| `5c2b403c` | `siege` | 1,000 | 9513 | 2.7, 10.3 | 6 `count` | 86 | 31 |
| `c8c6c1b0` | `siege` | 1,000 | 9513 | 15, 35 | 197 `listed`, 1,519 `count`, 667 `stale` | 89 | 408 |
| `28df45c9` | `churn` | 1,000 | 9521 | 2.9, 13.7 | 30 `stale` | 90 | 48 |
| `36ce2830` | `hostile` | 600 | 9522 | 4.6, 12.7 | none | 80 | 5 |
| `28df45c9` | `--rate 50` | 480 | 9523 | 2.2, 10.0 | none | 85 | 5 |
| `36ce2830` | claims | 180 | 9524 | 1.8, 5.8 | none | 77 | 21 |
| `28df45c9` | `siege` | 800 | 9525 | 1.0, 1.7 | none | 70 | 4 |
| `36ce2830` | `--rate 50` | 600 | 9526 | 6.4, 28 | 890 `listed`, 2,096 `count`, 400 `stale` | 92 | 9 |
| `f39bdefb` | `siege` | 1,000 | 9531 | 3.6, 14.8 | 14 `stale` | 89 | 18 |
| `f39bdefb` | `siege` | 1,000 | 9532 | 1.6, 3.9 | none | 86 | 2 |
| `f39bdefb` | `siege` | 1,000 | 9533 | 1.2, 2.2 | none | 84 | 1 |
| `f39bdefb` | `siege` | 800 | 9541 | 1.0, 2.6 | none | 74 | 33 |
| `f39bdefb` | `siege` | 800 | 9542 | 0.9, 3.2 | none | 68 | 2 |
| `f39bdefb` | `siege` | 800 | 9543 | 1.0, 2.2 | none | 68 | 2 |

Cheaper liars gave the honest nodes about one core, and [quicker first listings](quick-listing.md) spent it. Among 800, p99 was 1.7 to 3.2 s, where one earlier run had 3.3.
Among 1,000 the best runs got better, and the worst got worse, so we cannot claim a gain there. An honest node became no cheaper.
In the runs of seeds 9512 and 9531 that broke `stale`, twice the usual jurors were at work. We did not trace why the jury widened; that is the next thing to try.
The second runs of `churn`, `hostile` and `--rate 50` were all slower than the first, on other seeds and a busier host. We cannot rule out that the quicker ticks cost too much on a full machine.

## Where the time goes

Hundredths of a per cent of a core, among 540 at `201b33e6`, by `contrib/bench/measure.py`. The machine was full.

| | all | protocol logic | Ed25519 | BLS | allocating, collecting | sending | maps | hashing | disk |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| an ordinary peer | 560 | 138 | 100 | 81 | 55 | 37 | 24 | 19 | 27 |
| a juror | 754 | 180 | 175 | 84 | 81 | 41 | 42 | 29 | not read |

No function has a tenth of an ordinary peer's time. The largest are the checks of reports as they come (46) and as they are used (28), writing frames (38), and receipts (27).
**The roofline has no line for logic, allocation or maps, and those alone are 2.2% of a core.**

## Beside the first version

`siege --nodes 480 --epochs 2`, in turn, with no audit. Each cell has `9e44b6b`, and then `77118c08`.

| seed | flag p99 (s) | violations | `stale_share` |
|---|--:|---|--:|
| 4101 | 75, 8.4 | 1,495, and 2 | 0.37, 0.001 |
| 4102 | 72, 2.3 | 1,385, and none | 0.38, 0 |
| 4103 | 73, 1.8 | 1,453, and none | 0.37, 0 |

The two were peers that stayed stale for too long. So 480 is the edge, and we published 440: p99 was 1.57, 1.68 and 1.64 s at `7e3f8715`, for 5.3 to 5.9% of a core, and 61, 37 and 18 s at `958722a`.

## The machine's settings

The same trace of 440 peers, at `35b5514f` or `6eb8f416`, which differ only in their liars.

| | CPU of an honest peer | flag p99 (s) |
|---|--:|--:|
| as it is | 6.9%, 6.7% | 4.3, 2.5 |
| `SCHED_BATCH`, so that a node that wakes does not push another off its core | 6.3%, 6.2% | 1.8, 2.0 |
| `GOGC=400` | 6.8% | 3.2 |
| folders in memory, only to see what syncs cost | 5.9% | 1.6 |

The host kept the first row's cores waiting for 14 s in all, and the others' for about 2 s. With more garbage, page faults took what the collector had saved.
We also tried slices of 20 ms, among 520 and 600. Syncs then starved, at under one a second, and both runs were worse.

## The liars' own cost

We wanted a liar under 1% of a core, with the same traffic reaching honest peers. **It went from 4.1% to 3.7%** among 440 (`6eb8f416`, one pair of runs; in another, from 4.8% to 4.0%).
A liar already checked no signature and synced nothing. Its links alone take 0.75%, and most of the rest is its honest core, which makes the shares, batches, proofs and votes that honest peers must handle.

| change | outcome |
|---|---|
| Look for buried items without unpacking reports; use one buffer for all frames; read orders without waking the runtime | Kept. Honest peers get exactly the same messages |
| Ignore probes by name, which tells the holder that nothing is missing | Kept. What honest peers get differs by less than it does between seeds |
| Keep the plan, the rules and the keys in arrays, and sift buried items by one bit | Kept. A simulated run gives the same summary. Not timed by itself |
| Drop the twin's spare copies | Dropped. Liars then sent 39% fewer shares |
| Announce nothing to other liars | Dropped. It gained nothing that we could measure |
| All liars in one process | Not built. On a full machine it would get the share of a few nodes, and so attack less |

Messages from liars to honest peers, among 130 in a scene with `bury` and `flood`. Each cell has the number and the kB, over three seeds.

| | before | after |
|---|--:|--:|
| reports, retries, copies | 207,329; 60,258 | 207,478; 60,285 |
| shares | 29,509; 5,577 | 29,601; 5,639 |
| batches | 15,299; 12,940 | 15,349; 12,880 |
| seals, signatures, receipts | 29,001; 2,935 | 29,101; 2,947 |
| probes and their answers | 304,848; 8,257 | 304,299; 8,218 |
| proofs, recounts, offers | 12,447; 6,129 | 12,569; 6,155 |
| votes, heads, updates | 12,511; 1,824 | 12,216; 1,806 |
| gossip | 359,949; 17,975 | 361,209; 18,068 |
| heartbeats | 229,429; 3,185 | 229,430; 3,185 |

The lab itself takes 0.9 cores among 440, and 1.1 among 1,000 that list next to nothing: a quarter for HTTP, and a sixth for stamps. Cutting a sixth of that would gain half a per cent of the machine, so we left it. **Its target, one core among 1,000, is missed.**
