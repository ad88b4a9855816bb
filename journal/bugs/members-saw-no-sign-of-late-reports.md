# Members that saw no sign of late mail forgot its other reports (U3)

**Fixed by [spares](../spares-with-no-window.md). The earlier fix below (`057a314e`, `aa89bddd`) was undone.** With it, `TestRosterChangesUnderLoad` found reports shown with the receipts of an earlier epoch and roster, and a planted bug was no longer caught as it should be. We had no time to trace either.

**Found by** a model that tested overload, and had not written the code. It left two scripts as leads, which the model that made this fix ran.

**How it showed.** Seven real nodes had no window. Three saved 20 campaigns, and two more confirmed them. In both cases all reports were saved in the end, and no node listed any of the 20.

- All nodes were paused for six epochs, before the last two had sent theirs.
- Those two were cut off for eight epochs, and then took three more to send their backlog.

**Cause.** A member kept old reports only until an epoch after it had been full, had arrears or missed a neighbour. It sees none of those in its first tick after a pause, nor while another relay works off a backlog.

**Fix.** The signs are gone. With no window, a member always keeps reports for twenty epochs, within 192 MiB. Both scripts then listed all 20.

**A wrong guess.** [The earlier fix](full-machines-forgot-reports-before-the-rest-came.md) took it that a member can tell when others' mail is late.

We first kept the files even of a member with no reports, and `TestTicksGoOnWhileAnOldFileIsBeingDeleted` waited in vain. Mending that showed that **the bound of 192 MiB had never worked**: it read a figure that is 0 until later in each tick. The bytes are now summed on the spot. The tests below fail if that gives 0, but none reaches the bound.

**Tests.** `TestAReportThatAGeneralPauseHeldUpMeetsThoseThatWereInTime`, `TestAVeryLateReportOfWhichMembersSawNoSignMeetsThoseThatWereInTime` (`internal/lab/ambush`). `TestOldReportsListNoItemAgainAfterAGeneralRestart` guards against repeats.

**Cost.** A calm member with no window keeps up to four times the reports, in memory and in its log, and reads them as it starts.
