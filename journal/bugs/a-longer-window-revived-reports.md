# A longer window revived expired reports (W4, H6)

**Found by** two models that had not written the code: one tested storage, and one checked a record.

**How it showed.** Three reports had expired. After a vote for a longer window they were back in the tally, and one more copy listed the item.

**Cause.** Expired reports stay in the store until their segment goes, and were judged by the present window alone.

**Fix.** A version that lengthens the window names the one that it outgrows, and later versions keep that. `Roster.FirstDate` follows from it, and no earlier report is true.

**Tests.** `TestALongerWindowBringsBackNothingThatHadExpired` (internal/rules).

**A window also grows with no vote,** when members leave and a longer one fits. The first fix named nothing then. Every growth is now named. A network whose size wavers would soon have pushed a voted window out of the eight places, so an entry replaces the earlier ones that are no shorter, which it implies. `TestAWindowThatGrowsAsMembersLeaveBringsBackNothingThatHadExpired` and `TestAWindowThatShrinksAndGrowsOftenBringsBackNothingThatHadExpired` show both.

**Cost.** Such a roster has a new form, which 32c8f12 cannot read. With the default window, a leave can now bring one about from 15 members on.
