# A tally lacked a report that only a silent fallback had (P16)

**Found by** a model that judged the known issues again, and had not written the code. It split P16 into a part that needs liars and one that needs none.

**How it showed.** In the simulator, a twin saved a report that had not reached the home, and was then cut off with its holder. The home signed 0, and the tally was not stale.

**Cause.** A fallback with no report said nothing, so the asker could not tell it from one that was cut off.

**Fix.** A fallback's member that has caught up answers even with nothing. A count takes half of each fallback, and so one member of any majority that has saved a report.

**A wrong guess.** At first over a quarter would do, since a member that has caught up is level with most of its mates. But it stays "caught up" while a majority saves a report without it. If those then go down, the tally was 0, with no liar.

**Cost.** One short answer for each question to a fallback, and more stale tallies while many are away. We stopped a random third in virtual time, six times for each size, and had every other peer ask about one item:

| a count takes | stale among 64 | among 128 |
|---|--:|--:|
| a majority of the home, and over a quarter of each fallback | 8 of 258 | 58 of 516 |
| **a majority of the home, and half of each fallback** | 8 of 258 | 130 of 516 |
| five sixths of the home, and half of each fallback | 258 of 258 | 481 of 516 |

A stale tally still has its holders, and no listing depends on a tally.

**What is left needs liars.** Five liars and four honest members of sixteen sign a receipt, and the four go down. The other seven, and the asker, get the same bytes as when nobody lies, the four have crashed, and there is no report.
So any rule that is stale in the first run is stale whenever a quarter of a committee is down. The last row is the weakest such rule. The brief has a majority answer, and has a third crash, so that rule stays out.
The scene has nine of sixteen members lying or down, where promise 3 allows for a third. The report is in the tally again once one of the four is back.

**Tests.** `ambush.TestATallyHasAReportThatOnlyAnUnreachableFallbackSaved` and `TestATallyHasAReportThatOnlyMostOfAFallbackHave`, and the end of `core/inquiry/testdata/tally.txt`.
