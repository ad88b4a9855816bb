# A turn's batches go out together

The members of a committee take turns to batch the reports that they have, so that the first spares the rest. With 10-second epochs and 12 seats, the turns are 167 ms apart.

**The problem.** `TestRepeatsTakeNothingFromALargeRelay` failed: while eight liars flooded, a relay with 30 times the mean mail waited 7.5 s for a receipt, where the limit is 7.
Unrelated commits had moved that wait between 3.5 and 7.5 s, which suggested a queue on the edge of its capacity.

**The cause.** A member sent one batch of 128 reports a tick, so a full turn took four ticks, or 200 ms. Most of it reached the next member after that one's turn had begun,
and both take the oldest reports first. We inferred from the members' logs that they batched the same ones; we did not count the duplicates.

Measured in the simulator, with the test's seed:

| | longest wait | the relay's retries |
|---|--:|--:|
| as it was | 7.5 s | 1,495 |
| never narrow a link's window (the first guess) | 7.5 s | no change |
| queue a report once for each link that brings it | 12.5 s | 5,896 |
| let a committee store 16 times the planned mail, not 11 | 1 s | 14 |
| **send a turn's batches in one tick** | 2.5 s | 0 |

The last costs no disk, so we took it. With two other seeds there were no retries, before or after.

**What is left.** A retry is batched by every member that gets it, so once retries begin they use up the relay's share.
And under such a flood an honest member can reach its own quota for an epoch, and then drops that epoch's waiting reports.
