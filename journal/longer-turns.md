# Longer turns, and turns that follow the tempo

**The problem.** Each turn costs every mate a signature and a frame, and each holder a receipt. After a cut, members also made many short batches:
spares were batched because the first member's batch was late, and each retry caused an extra turn.

| change | gain |
|---|---|
| Turns of 3 s, for 2; a holder's terms in a list beside its room | Together, among 126 processes under `siege`, one run each on a busy machine: an ordinary peer's profile went from 2.89 to 2.77% of a core, which is within its noise. Receipts went from 3.2 to 2.8 kB/s, and signatures from 0.8 to 0.6. `saved` p99 rose from 6.1 to 6.8 s |
| Turns of 6 s, and rarer checks of signatures, while pressed | With the first row, `TestFullMachinesRecoverFromACut` went from 15 late listings to 4 |
| Spares wait by the tempo, extra turns are rarer by its square, and a holder that is cut off asks no fallback to pledge | The same scene at another commit, with the rule that failed below: 7 late listings to none. In the 40 s around the heal, seals fell by a third, and receipts by a fifth |
| A second receipt for a report waits for the stack's check, and no longer causes it | `BenchmarkAHoldersSecond`, with one receipt in ten repeated, in turn on a busy machine: 3.0, 2.8 and 2.6 ms became 2.9, 2.0 and 2.3. Probes fell by 6% |
| Lanes that have forged are checked once a second, and not twice | By arithmetic, two of seven calls of the verifier a second: 0.02% of a core. Among 168 those calls had only eight signatures each |
| Rounds up to half as often at a slow tempo | Not measured. Among 1,000 with epochs of 20 s, they are 1,000 of the 1,600 probes that a peer gets in a second |

## What failed, or was not built

| idea | why not |
|---|---|
| A retry asks only five members, and sends the others copies | Tried. It saved few bytes, and where a try takes every path, the same five would be asked each time |
| Refusing all of a neighbour's reports once it has forged | It would spare some 90 checks a second, but only by dropping the lab's liars' real mail, a third of all. Liars who did not forge would cost as much as before |
| Carriers that never distrust a lane | Its forgeries would reach the members, who would then verify that lane twice as often |
| Names or opaque copies at the twin | The twin must index reports to see that an item has enough holders, and must batch them to keep as many honest copies |
| Turns of 4 s | By arithmetic, `saved` p99 passes 10 s in three sites |
| Slots of 24 bytes, for 32 | 7 MiB among 1,000, by arithmetic, but each item's second holder would cost a read of the log |

**What is left.** Checking receipts is three quarters of a holder's own work, and near [its roofline](stacked-receipts.md). Beyond one hop each still covers about one report.
