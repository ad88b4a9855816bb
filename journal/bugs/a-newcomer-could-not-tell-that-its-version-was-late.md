# A newcomer could not tell that its version had been late, and gave a count of 0 (T18, T20)

**Tests:** `TestANewcomerDeniesNoReportThoughItsVersionWasOnlyAMomentLate` (T18), `TestANewcomerThatStartsAgainDeniesNoReportOfALateVersion` (T20)
and `TestANewcomerGivesNoTallyThroughTooFewOldMembers`, in `internal/lab/ambush`.

**How it showed.** As in [T15](a-newcomer-counted-an-epoch-that-began-without-it.md), a report was saved under the old version and never handed over, and a newcomer's tally lacked it.
In T18 the version was under 2 s late. In T20 it was later, but the newcomer had come back with an empty disk. A mere restart did no harm.

**Cause.** A newcomer could not ask the old committees, and guessed from its version's first update whether it needed to. Clocks differ by 2 s, and an empty disk is not given that update once it has expired.

**Fix.** It asks them, for as long as an older member would (`Inquiries.AskThrough`). Its questions take detours through neighbours that have a seat there, as its claims do. The guess is gone.
Members already carried and answered such questions, so no message has changed.

**Not taken.** To refuse the second epoch always only moves the hole: a holder and its committee can learn of a version any time after its jury has.

**Cost.** For about six epochs a newcomer's tally sends as many questions as an older member's. If too few of its neighbours are old members to outnumber liars, it refuses all tallies for that time.
That takes a version in which most members are new, in a network too large for all to be neighbours, or one after which most old members are gone.

**Found by** reading the fix for T15.
