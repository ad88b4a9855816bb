# One member batches a report, and any can give its receipt

**The problem.** A receipt was a by-product of a batch. So a member that was asked for a lost one had to batch the report again,
as did every other member that the retry reached, and the twin as well. Members also raced for each report, and needed a second mode, standing back, for when they overlapped.
Under `siege`, retries and copies took twice the bytes that they did under `steady`. And batching was the limit that lost a large relay's reports ([N80](bugs/default-sizes-and-three-keys.md)).

**The rule.** The protocol has it in full.

- The member on the holder's own path batches a report. The others' copies are spares, and always wait. That is standing back without the mode.
- Members sign seals, which name batches. In its turn a member seals all the batches for which it owes receipts, whoever made them.
- A holder whose receipt is late first asks five members of the home. Only then does it trouble a fallback.
- A client's `wait=saved` makes the first try an ask, which buys an extra turn.

**A seal is a tree over batches' roots.** We had planned one new tree over all the reports of a seal. Each signer would have hashed them all again,
leaves would have had to be split at 128 digests, and a member would have had to keep that tree to answer a later ask.
But a receipt's `index` and `leaves` only say on which side each hash goes. So a path through a tree of trees can be written as one through a full tree, and checkers need no change.
A signer looks up some roots, and an answer takes one batch from the log. Nothing about a seal is logged, and a seal of one batch has that batch's root, so old receipts are valid as they are.

**Each member has its own seals.** The plan was one seal for the committee every few seconds, whose signatures every member would keep. We gave that up on paper, and did not build it.
A member can sign only once it has every batch named. A liar can give the next sealer, and nobody else, 1,700 tiny batches at once, and mates fetch 16 from it in a round trip.
So one liar could hold up every seal. With seals of its own, a member's new batches wait for nobody's.
The price, by arithmetic, is ten signatures a second where there would be one or fewer: about 0.5 ms a second. A kept receipt also has its batch's root signed for a second time, in a seal that names all such batches of that turn.

The same trick can still hold up a seal of another's batch. So if that gets no majority in five seconds, the report is batched anew at its next ask
(`TestAReportIsSavedThoughEachMemberHasItInABatchThatNoOtherHas`). That, and a twin's [pledge](slides.md#what-stays), are the two ways in which a report is still batched twice.

**What it gains.** One simulated run each of `tallylab trace NAME --nodes 130 --epochs 2`, at 958722a and with this change alone. Costs are means over the whole run, idle epochs included.

| | `saved` p50, p99 (s) | kB/s received | CPU | flag p99 (s) |
|---|--:|--:|--:|--:|
| `steady` | 2.6, 7.4 → 1.9, 3.1 | 135 → 130 | 2.83 → 2.79% | 1.62 → 1.61 |
| `siege` | 2.7, 9.6 → 1.9, 5.0 | 177 → 151 | 3.15 → 2.96% | 2.65 → 2.77 |
| `silent` | 3.0, 14.4 → 2.0, 7.8 | 125 → 95 | 2.57 → 2.25% | 2.46 → 2.49 |
| `hostile` | 4.3, 17.3 → 2.1, 9.1 | 308 → 259 | 4.11 → 3.75% | 3.00 → 2.85 |

So it saves little where nobody lies. Each report is still verified by every member of two committees, and each receipt still costs its holder eleven checks.

`POST /v1/observations?wait=saved`, on real processes on three cores, while every node has 14 claims a second. Each is one run, of 4 to 84 calls: the mean and the slowest, in ms.

| nodes | one client | eight clients | 1,000 claims in a call |
|--:|--:|--:|--:|
| 7 | 582, 1,087 → 437, 607 | 601, 1,095 → 509, 778 | 1,320, 1,609 → 862, 893 |
| 34 | 520, 838 → 354, 556 | 523, 851 → 454, 804 | 1,164, 1,474 → 1,136, 1,204 |

**What failed.**

- A seal of two batches with one holder each has the root of one batch with both. We had taken equal roots for equal seals, and the simulator's peers panicked.
- A report that was waiting in a member's queue shut out a later ask for it, which cost a waiting client a whole turn. An arrival that wants more now takes the other's place.

**Not tried.** Turns of four seconds would, by arithmetic, save a fifth of the receipts among 1,000 peers. Signatures could wait for the link's next frame.
