# A thousand peers on one machine

**The problem.** At `958722a`, 1,000 peers under `siege` listed nothing on 32 cores. This entry has the runs at that size and below. Each change has its own entry.
All are of real processes on a virtual machine of 32 EPYC cores that ran nothing else.

## The roofline

The machine holds up until it is about 85% busy, and the lab needs two cores. That leaves 25 for 667 honest peers and 333 liars: 2.8% of a core for each, if a liar costs two thirds of that.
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

**A seventh of the mail already fills the machine at 1,000.** So what does not shrink with the mail decides: certificates, frames, rounds and the liars' flood.
Syncs starve first, and nodes say that their disks are behind. Then their lists grow old.

## The machine's settings

The same trace of 440 peers, at `35b5514f` or `6eb8f416`, which differ only in their liars.

| | CPU of an honest peer | flag p99 (s) |
|---|--:|--:|
| as it is | 6.9%, 6.7% | 4.3, 2.5 |
| `SCHED_BATCH`, so that a node that wakes does not push another off its core | 6.3%, 6.2% | 1.8, 2.0 |
| `GOGC=400` | 6.8% | 3.2 |
| folders in memory, only to see what syncs cost | 5.9% | 1.6 |

The host kept the first row's cores waiting for 14 s in all, and the others' for about 2 s. With more garbage, page faults took what the collector had saved.

## The liars' own cost

We wanted a liar under 1% of a core, with the same traffic reaching honest peers. **It went from 4.1% to 3.7%** among 440 (`6eb8f416`; in another pair of runs, from 4.8% to 4.0%).
A liar already checked no signature and synced nothing. Its links alone take 0.75%, and most of the rest is its honest core, which makes the shares, batches, proofs and votes that honest peers must handle.

| change | outcome |
|---|---|
| Look for buried items without unpacking reports; use one buffer for all frames; read orders without waking the runtime | Kept. Honest peers get exactly the same messages |
| Ignore probes by name, which tells the holder that nothing is missing | Kept. What honest peers get differs by less than it does between seeds |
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

The lab itself takes 0.9 cores among 440: a quarter for HTTP, and a sixth for stamps. Cutting a sixth of that would gain half a per cent of the machine, so we left it. **Its target, one core among 1,000, is missed.**
