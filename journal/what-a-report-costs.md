# What a report costs between its holder and its receipt

## The problem

Among 600 nodes under `siege`, with the settings of `init`, an ordinary node took 4.4% of a core. The plane and its shelves were 2.1 of that, and 1.75 of a liar's 3.3, since a liar runs an honest core. A thousand nodes need about half of all that.
A node there logs some 1,500 rows a second, is named 10,000 more by its mates, and fetches 330 by name.

A full node of the largest network also touched its limit of 112 MiB.

Costs below are hundredths of a per cent of a core, from `perf` with the kernel included. **Small** is 84 real nodes in four committees of 21, on five cores of a busy machine. A member there has about the rows of one among 1,000, but 23 links and not 66. Each figure is one run, and the machine's speed moved by a tenth between runs.

## What each change gained

| change | before | after | measured by |
|---|--:|--:|---|
| A page's slots, and then its rows, are read side by side before any is looked up. A slot has spare bits of the hash, and a row is 40 bytes and not 56 | 24 to look up | 13 | 600 before, small after |
| A twin shares no item's only report, and its home names it nothing new | 294 kB/s of pages and 45 of bodies | 270 and 28 | small |
| A link's odds of a spot check go on falling, from one in 64 to one in 256 | 19 | 8 | small, with the last change, which spared a tenth of the rows |
| Rows are read and written in place, an item's committees are drawn once, and a Want is answered without unpacking | serving 30, draws 10 | 19, 4 | small |
| The index is not searched for a carried row, and a read takes 135 bytes and not 350 | searching 6 | 2 | small, with buckets of 48 and not 96. Those cost 2 MiB in the largest network, and were taken back |
| The receipts of a tick are verified together | 16, among 600 | 15, among 800, with more receipts | not measured by itself |
| The verified places of an allowance lie beyond four times the plan, and a holder's own link needs none | 19 for all that the plane verifies | 9 | as if among 1,000, together with the falling odds |
| A holder's row goes whole to its mates once, and not again for each new mark | a relay with no receipts sent 1.6 times its calm bytes | under 1.5 | `TestAHolderThatGetsNoReceiptSendsLittleMore` |
| A holder pays in full for what it pours down its own path | 459 and 706 kB/s under floods of 2,500 and 10,000 a second | 340 and 456 | `TestAFloodCostsNoMoreForBeingLarger` |

The last two were found by those tests. Each bounds a ratio, and failed once its calm side had become cheaper.
So did `TestARosterChangeMakesNoBurstOfWork`, at 2.1 times the calm's traffic, while a twin shared all reports of a version's first five epochs. It now shares what is named to it in the second lane, and that is 1.8.

### Together

These are real nodes on 32 quiet cores, for two epochs, with no audit, and one run each. *Before* already has the first row's change. *After* lacks the last two.

| | before | after |
|---|--:|--:|
| 420 nodes, as if among 1,000: the plane and its shelves | 200 | 158 |
| all of an ordinary node (%); of a liar | 5.05; 4.52 | 4.60; 3.77 |
| kB/s of pages and bodies | 331 | 288 |
| time to score, p50 and p99 (s) | 1.6, 4.7 | 1.6, 4.3 |
| `saved`, p50 and p99 (s), at a tempo of 2 to 3 | 3.8, 19.1 | 4.0, 18.0 |
| share saved when the run ended | 0.994 | 0.982 |

The last row may be the large relay's mail, and was not traced. A simulated `siege` among 105 saved every report, in 9.9 s at p99.

**That is a fifth, and under a third with the lookups, where we wanted half.** 800 nodes still collapsed: the plane and shelves were 137 of an ordinary node's 337, and 127 of a liar's 277.

### Memory

Rows are kept in runs of 1,024, so none is copied as a shelf grows. A row has its home and twin, from which its spares follow. A holder's allowances are one entry and not three.
An old shelf that is read only for its summary leaves memory at once. Those took the peak from over 112 MiB to 105, with the profiler on. Half the garbage between collections, above 10,000 peers, took it to 100 and 101.
The paced hand-over then kept those old shelves loaded again, and the test failed at 113. With that mended it peaked at 103, in one run on full cores. We wanted 95.

Of that, 22 MiB is the program's pages and 7 the runtime's. About 50 is live: the list 15, the index 7, rows 3 to 6, and pages that wait for the flood budget 7. The last ten come and go each second, as the test's listings are remembered at forty times their true pace.

## Why a twin may keep a first report to itself

A twin exists so that an item is listed while its home is down. One report lists nothing. Once any member has two it shares the later one, and everybody who has the first then has both.
With a third lying and dropping, no honest member has a given pair of reports once in 1,600, and the third report tries again (arithmetic).

The holder's mates keep the report too, so a wiped home has two committees to be refilled from, as before. That is not so if the holder sits in the home, nor for what a version inherits, and those are shared at once.
The price is slack. An unsaved first report is at about 9 of the twin's 14 honest members, and not at all of them. If liars are on every path to its home, it gets there only by an Ask.

## A thin line as a flood begins

`TestThinLinesStayCurrentWhileFastPeersListAFlood` passed and failed by turns as other changes landed. Five liars spend their standing credit in the first two seconds, which is 2 MB for a line of 250 kB/s. The thin peer then fetches updates too late, and has gaps about 9 s into the flood.
It never took itself to be flooded, since its line brought too few rows to use up the budget.

| rule | the longer stale time of two thin peers, on five seeds (s) |
|---|---|
| as it was | 0, 2.4, 6.2, 0, 0 |
| **a full line cuts the budget once several holders draw on it** | 0, 3.8, 4.9, 0, 0 |
| that, and it wants only eight names of a page at a time | 3.8, 2.4, 4.5, 0, 0 |
| the second lane's credit starts small in every session | 0, 3.7, 4.8, 1.5, 6.0 |

**The rule that we kept is within the noise, and the test's pass is mostly a new draw.** The limit is 5 s. The cause is the standing credit, which should follow what a link has lately used. That would change every burst, and was not built (M240).

## What was not built

| idea | why not |
|---|---|
| No twin until the home is silent | It would spare a third of the rows and half of the names. But reports from before the outage are then only at their carriers, who have no index. At two hops nobody could ask all of those |
| A twin on 7 or 12 of the 21 paths | With 7, an early report misses every honest member once in 60. With 12 it gains about 4, since shared rows must then be fetched |
| Sums in place of keepers' names | Half of the lab's liars give each report to one mate. A fifth of the rows then differ between mates until they are named, so no sum would match |
| A mate's signature in place of its names | It covers only sealed rows, needs a fourth lane that lags, and would gain about 15 |
| Spot checks of receipts | `saved`, and a count of no pending reports, would then rest on signatures that nobody had checked |
| Seals in every beat, and retries that do not wait for a slot | By arithmetic `saved` would take 6.4 s at p99 and not 9, for about 12 more. The slowest are buried reports, whose first Ask went to a liar |

## Wrong guesses

- We expected a few large costs. After the lookups and the spot checks, no function of the plane has a twentieth of it. What is left is cold caches and hashes, for rows that each come to 63 peers.
- We expected the twin's rule to halve the names. It takes about a quarter, since two fifths of a twin's rows are of campaigns, or of junk that liars share.
