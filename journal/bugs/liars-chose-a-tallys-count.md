# Liars chose a tally's count (K1, A5, S7, P4, P10)

**Tests:** `internal/lab/ambush/count_test.go`; `TestATallysCountIsOneThatAnHonestMemberCouldGive` in `internal/lab/sim`; the transcript and `TestATallyThatAnswersCannotCarrySaysSo` in `internal/core/inquiry`.

**How it showed.** With a third of a committee lying and a third down, three saved reports had a count of 0, or of 1,000, and the answer was not stale.
With no liar, five members that had been paused for 0.4 s made it 0. A committee that liars held gave any count.

**Cause.** The count was the median of whoever answered. Two majorities may share one member, and a median needs most answers to be right.
The lab's checker excused a count if liars gave half of the answers, and never judged it from below.

**Fix.** The count is the number of reports that the asker has verified. Signed counts now only show that a majority has been heard.
One that is above the reports counts as no answer: otherwise a liar on the way could pass on honest counts without their reports, and have a majority stand behind an empty tally.
With 8,192 reports or more, answers are cut short. That used to have no sign. The tally now says `cut_short`, and its count is the highest that a majority of the whole committee signed.
It takes 8,192 true reports to get there, so liars cannot choose that rule.

The checker lost its excuse. It holds every tally that is not stale to its holders, to a majority, and to each saved report that an honest member in reach has.
The attack `deflate` now strips the answers that it carries.

**Cost.** Liars who sign too much now count as silent, so where they and those that are down are half of a committee, the tally is stale. They could always do that by silence.

**What remains.** A report whose honest keepers are all out of the asker's reach is missing, and liars with members that lack it can still be a majority. To be sure would take answers that silent liars withhold. That is [P16](a-tally-lacked-a-report-beyond-a-cut.md).
Where answers are cut short, liars who hold the committee can raise the count to the roster's size. No tally of that size has been tried on a network.

**Attacked.** No liar could choose a count. An item with 2,500 holders had [none at all](a-hot-item-had-no-tally.md).

**Found by** a review of `2365766`.
