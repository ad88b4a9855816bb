# What a report costs on its way

**The problem.** Among 84 processes under `siege`, carrying, storing and signing for reports took about two fifths of a node's CPU, and over four fifths of its bytes.
The aim was a third of that. **We missed it:** a node's CPU fell by 8 to 13%, its bytes by 15%, and its allocations by a fifth. The code grew a little.

## What each change gained

Simulated with `--calm`, one run each: `siege` for two epochs among 168 peers, with committees of 21, 20 links and a jury of 63. Costs are under load.

| change | CPU | kB/s | flag p99 (s) | `saved` p50, p99 (s) |
|---|--:|--:|--:|--:|
| before | 2.93% | 230 | 1.19 | 1.40, 3.02 |
| a twin shares nothing, signers are not probed, and sums have 32 bits (`b1b9832e`) | 2.86% | 212 | 1.15 | 1.41, 2.81 |
| a report that a mate has shared is not shared again (`395ff852`) | 2.84% | 208 | 1.20 | 1.41, 3.05 |
| a seal that nobody awaits causes no sync (`23b9cdcb`) | 2.57% | 207 | 1.18 | 1.54, 3.18 |
| others' changes meanwhile, and a seal's signatures verified together | 2.57% | 207 | 1.24 | 1.56, 3.15 |
| the first carrier makes the twin's copy (`a569ae4b`) | 2.54% | 197 | 1.18 | 1.56, 3.26 |

The first row's three were not run apart. On real processes, shares fell from 31 to 10 kB/s with the first two rows, and probes from 14.6 to 10.7.

The simulator does not price these. Each is from one or two profiles of 84 processes.

- **Hashing an item once, smaller buckets, and one buffer for the log** (`02bd9b1b`): an eighth of the allocations, and no CPU that the runs could show. The buckets cost about 3 bytes a report, by arithmetic.
  We had expected a tenth of a node. But a node works for 2 ms in every 50, so the first touch of anything misses the cache, and the repeats that we removed were the cheap ones.
- **A seal's signatures verified together** (`8c436466`): 0.1 ms a second at most, which is near the noise.
- **Closed epochs' terms are forgotten** (`f976ebb0`): 4 MiB with five-minute epochs, by arithmetic.

All together, on 84 processes and five cores of a busy machine, in turn. In the runs marked †, syncs stalled.

| | ms of CPU a second | kB/s | syncs a second | MB/s allocated |
|---|--:|--:|--:|--:|
| before | 47.8, 50.8†, 46.9 | 229, 252†, 228 | 15.4, 1.1†, 15.7 | 3.8, 5.1†, 3.9 |
| after | 43.1, 43.9, 51.2† | 194, 196, 226† | 7.4, 7.5, 4.3† | 3.2, 3.1, 4.1† |

## What failed

- **Sharing only at home.** Beyond the twin, shares are how slid reports meet: no one path may bring `need` of them, and only a member that has so many wakes the item. No test showed that; `TestReportsThatSlideOnDifferentPathsMeet` now does. Only the twin is now left out.
- **Serving batches and probes in every fifth tick,** to keep caches warm (`bad797ee`). Spares' waits ran out, so batches went from 63 to 77 kB/s, and CPU from 39 to 43 ms/s.
- **Spares in golden order** (`bad797ee`), since a report's paths are consecutive. Under `silent` it gave 97.2 kB/s, as before.

## What we did not build

| idea | why not |
|---|---|
| One repair loop, in place of probes and rounds | A round comes every 75 s by default, leaves out what is still on its way, and takes one detour. The probes after a receipt take two at once, and [the odds](../docs/security.md#a-stranded-holder) rest on that. |
| Fewer members in a round | Rounds are some 1,400 messages a second among 1,000 peers with 20 s epochs, by arithmetic. But slides would take longer, and a stranded holder would be found later. |
| Check a few of a receipt's signatures | A forged signer would be spared its probe. |
| Turns of four seconds | By arithmetic that saves half of the seals and a fifth of the receipts. Every wait for a receipt or a listing would double with it. |
| Name reports in probes by their digests | A member would need no read of its log to answer, which is 1.5% of a node. The lab's liars and many scenes know probes by their items. |
| One ban for Reports, Retries and Copies | It would drop a third of the mail under `siege`, but only because the lab's liars forge and send real mail on the same paths. |

**What is left** is flat. Of a node's CPU, reports' signatures take about 10%, taking them into the index 8%, syncs 4%, receipts 2%, and the holder's own work 2%.
Batches are a third of its bytes: every member of two committees must have every report.
