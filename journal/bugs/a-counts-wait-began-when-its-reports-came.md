# A count's wait began only when its reports came (L130 a1 and c)

**Found by** [the overload check](../../contrib/overload-check), and a split of 24 nodes, both run by the model that made this fix.

**How it showed.** At five times their capacity, twelve nodes gave a count of 4 for 6 to 8 holders for some seconds past the deadline, and were not stale: 19 of 2,863 answers with the settings of `init`, and 80 of 2,771 with the lab's. After a split of 40 s, 108 of 847 counts were too low.

**Cause.** A prover timed an item from the arrival of its last report, which on full machines is seconds after the delivery. It also took its first wait for its longest, though a recount's is entered later than it begins. Mail that passed the holder's backlog was not timed at all. And an outage was over for a juror once its arrears had left the disk, though they were not yet sent.

**Fix.** On a full machine a wait begins at the date of the report with which the list fell short, but at most 8 s before the earlier estimate. Waits are kept in order. A juror is stale 1.5 s before the deadline, as its next tick may be that late: without that, 14 and 28 of about 2,100 answers were still too low at twenty times the capacity. After a general outage a juror holds pulses back until its backlog has gone, and believes dates for 10 s more.

**Tests.** `TestTheDeadlineOfACountRunsWhileItsReportsAreOnTheirWay` (`internal/lab/ambush`).

**Cost.** Full machines are stale some seconds sooner. Liars who backdate their claims can gain those 8 s too.

**Not all gone.** Six runs of the overload check then gave no wrong answer. But a burst in batches of 1,000 gave 43 low counts of 211, 4 of 185, and none of 262, in three runs. That is not traced.
