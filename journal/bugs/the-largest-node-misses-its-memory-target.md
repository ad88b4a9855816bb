# A node of the largest network misses its memory target (N53): open

**Tests,** in `e2e`: `TestANodeOfTheLargestNetworkMeetsItsMemoryTarget` and `TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget` are **expected to fail**.
They have the first limits, 96 and 112 MiB, and Go's default settings. The two tests with [the raised limits](../runtime-tricks.md) stay, and hold the guide to its figures.

**Cause.** The roster of 400,000 takes 57 MiB, of which 37 are vote keys, and Go lets as much garbage gather again.

**What was tried.** Collecting as hard as Go can, with `GOGC=1` on one core, which bounds what a pacer in the node could gain.

| peak, in MiB | target | `GOGC=10` | `GOGC=1` |
|---|--:|--:|--:|
| taking a new roster version | 96 | 104 | 103 |
| with a full list and tallies | 112 | 126 | 134 |

So no pacer would do. Left to try: keeping vote keys on the disk, and a pacer as well. Checking a certificate would then wait for the disk, and could fail with it. No promise rests on the target.

**Cost.** The two tests add under a minute of one core.

**Found by** a review of changed tests.
