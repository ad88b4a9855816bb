# Receipts are checked together

**The problem.** Among 1,000 peers nearly every report has a receipt of its own, with eleven signatures. Checking those was an ordinary peer's dearest function: 0.28% of a core, on 14 machines.

**The roofline.** With a key for each, a signature takes 18 µs among 11, 12 among 128, and 10 among 256. A third of that is one square root, which no batch saves. So 14 reports a second need 0.15%.

These are three runs each of `BenchmarkAHoldersSecond`, which has all of a holder's own work.

| | ms a second, at 14 reports | at 4 |
|---|--:|--:|
| each receipt by itself | 3.2, 3.5, 4.1 | 1.1, 1.2, 1.2 |
| together, by the first retry that any would end (`17c5cf95`) | 2.2, 2.4, 2.5 | 0.9, 0.9, 1.0 |
| **every 3 s, and retries wait** (`de615619`) | 1.9, 1.9, 2.0 | 0.7, 0.8, 0.8 |

In the last, a forged receipt can put off a retry by 3 s. So the first one ends all stacking for a minute. One lying neighbour can thus keep a holder at the old cost, and no higher.

**The price** is time to `saved`, for reports that nobody waits for. Simulated among 340 peers in three sites under `siege`, the median is now 3.8 s and p99 6.4 s. The probes still leave as the receipt is logged, so a saved report is no less safe.
The reports of one check share their probes, which saves a quarter of those messages among 1,000.

**Not built.** Checking a receipt only when somebody asks for it would cost nothing. But a forged one would then end the retries, and spare its signers their probes.

**Three signatures of each** (`845385f2`, since removed). The rest were checked only if somebody asked about the report. The benchmark went from 1.9, 2.2 and 2.2 ms to 1.1, 1.2 and 1.2.
But a receipt with one false signature of eleven passed 8 times in 11, so liars got about three past each holder before it checked them all. Those reports counted as saved in the metrics, and stayed `pending` once their epoch had closed. That was too high a price for 3% of a peer's CPU.

**A wrong guess.** Among 2,500 real peers, receipts grew from 24 to 41 kB/s, and we took the first ask to be too early for two hops. In the simulator, with two hops and three sites, 11 of 44,546 reports asked. That network had slow machines and dropped messages, so the wait stays.

**A wait that follows receipts' times** (`2ed375ae`) was removed again. One simulated run each, of 130 peers under `siege`: where a disk did 0.7 syncs a second, asks fell from 1,655 to 557 and CPU by 4%.
At 0.35, where the network fails, it changed neither.
