# A late listing ended the wait for its count (L130 a1 and b)

**Found by** the model that made this fix, in a trace of each item's waits on real processes.

**How it showed.** After an item's first listing, a juror timed nothing for it for 9 s, during which its count of 4 for 8 holders passed the deadline. Other items kept that juror stale. In a staged case with one item, nodes became current.

**Cause.** A wait ended when its least count was listed, and the next began only at the item's next review. Full machines put that off.

**Fix.** When a wait ends within 3 s of being overdue, or later, the item is timed again at once.

**Not shown** is that this caused [the low counts of earlier runs](a-counts-wait-began-when-its-reports-came.md). Eleven bursts before the fix gave none.

**What failed.** We also timed every item that had grown, halfway to its deadline. Two simulations of full machines were then stale while their counts were in time.

**A lead.** In one burst, 87 items lapsed with too low a count, and their debts were paid 30 s later or more. Nodes were current for some of that time. By reading, their recounts had lapsed while held, and such a debt is not timed, since it may be a repeat.

**Test.** `TestALateListingLeavesItsCountOverdue` (`internal/lab/ambush`).

**Cost.** Nodes stay stale until the recount.
