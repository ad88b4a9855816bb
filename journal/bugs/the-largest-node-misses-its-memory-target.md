# A node of the largest network missed its memory target (N53): fixed

**Tests,** in `e2e`: `TestANodeOfTheLargestNetworkMeetsItsMemoryTarget` and `TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget`.
They have the first limits, 96 and 112 MiB, and Go's default settings.

**Cause.** The roster of 400,000 takes 57 MiB, of which 37 are vote keys, and Go lets as much garbage gather again.

**What was tried.** Collecting as hard as Go can, with `GOGC=1` on one core, which bounds what a pacer in the node could gain.

| peak, in MiB | target | `GOGC=10` | `GOGC=1` |
|---|--:|--:|--:|
| taking a new roster version | 96 | 104 | 103 |
| with a full list and tallies | 112 | 126 | 134 |

So no pacer would do. Summaries, slides and a larger program then took the full node from 130 to 148 MiB with `GOGC=10`, over even [the raised limit](../runtime-tricks.md) of 136.
We blamed huge pages, wrongly: without them it was the same. The live heap had grown by 6 MB, in five places, so trimming had little to offer.

**Fix.** The members' records of a large roster are in a file without a name (`roster/records.go`), and [the collector is paced](../thrift.md). With default settings the peaks are **62 and 91 MiB**, one run each.
A start takes 0.7 s, where it took 0.6. The kernel's cache still holds the file while there is room, but can give it up; a key that it has dropped costs a read in the tick.

Not taken: reading from the stored version itself, which an operator can overwrite, and which goes out of date; and mapping the file, whose pages count as resident once touched, and which Go's collector cannot unmap safely.
The milter, the authority and the commands still hold a roster in memory.

**It crept back.** At `5c2b403c` the full node peaked at 101 to 111 MiB in five runs, and then failed its test in CI. We had seen the thin margin, and left it.
Of 57 MB live, 12 were records made only to hold one flag for a lone report. Each row adds to the one before: ten runs, two to three cores, on an overloaded machine.

| | peak (MiB) |
|---|--:|
| garbage of half the scanned heap, not all of it | 98 to 111; again, 99 to 104 |
| that flag as a bit of the item's first slot | 87 to 100 |

We had expected the first to do. But what is allocated during a collection stays, and pages that are half empty do too.
The other test peaked at 90 MiB once, and otherwise at 57 to 70. Reading the file made 830 MB of garbage; with half of that, ten runs peaked at 67 at most.

**Found by** a review of changed tests.
