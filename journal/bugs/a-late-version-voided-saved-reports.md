# A version that took effect in the past voided saved reports (O8)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A member gave `rekey` or `leave`. Two of four authorities crashed in mid-vote, and signed three epochs after the version's first epoch. What the member had saved meanwhile left every tally, and listed nothing.

**Cause.** A key was void from the version's first epoch, however late the members heard of that.

**Fix.** Under a window such a report is *overdue*, and goes on counting (`rules/former.go`). The keeper has it as it was signed, and shows a claim with the first byte 254, which says that the former key signed it. So every report still has one possible signer. It gets no new receipt, and lingers in proofs no longer than a backdated claim.

**Not chosen.** Authorities cannot promise never to be late: whatever the last step is, they can crash or be cut off after it, and a signature cannot be taken back. Having the holder sign again needs it to keep all its mail for a week, and to be still there. Trying both keys on every claim would double the cost of a rekeyed member's mail for a week.

**What it broke.** Four expelled members, who were cut off with one that stayed, got an item listed by their overdue claims alone. A member now proves such reports only beside a timely one. Liars could do as much by backdating, and the bar allows for that.

**Tests.** `TestFormerMembersAloneListNothingByOverdueClaims`, `TestALateVersionVoidsNoSavedReport` (internal/lab/ambush), `TestAnOverdueReportIsNotFiledAndLingersNoLongerThanABackdatedOne` (internal/rules).

**Cost.** A change of protocol. A key that has left can stand in tallies for two windows, where it was one; in proofs too, if any claims are trusted. A retired source's stamps are still void.

**With no window** the bug stayed at first. The old committees still had the reports, but the asker left out any whose key the new version had ended. It no longer does, so a former key can stand in tallies for as long as those committees serve. The test is `TestALateVersionVoidsNoSavedReportWhereThereIsNoWindow`.
