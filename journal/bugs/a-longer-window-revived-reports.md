# A longer window revived expired reports (W4, H6)

**Found by** two models that had not written the code: one tested storage, and one checked a record.

**How it showed.** Three reports had expired. After a vote for a longer window they were back in the tally, and one more copy listed the item.

**Cause.** Expired reports stay in the store until their segment goes, and were judged by the present window alone.

**Fix.** A version that lengthens the window names the one that it outgrows, and later versions keep that. `Roster.FirstDate` follows from it, and no earlier report is true.

**Tests.** `TestALongerWindowBringsBackNothingThatHadExpired` (internal/rules).

**Cost.** Such a roster has a new form. A window that grows with no vote, because the network has shrunk, names nothing, and can still bring back what is left of one segment.

**Expected to fail,** for what remains: `TestAWindowThatGrowsAsMembersLeaveBringsBackNothingThatHadExpired`.
