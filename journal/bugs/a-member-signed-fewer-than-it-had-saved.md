# A member signed fewer than it had saved (T50), and a question came too soon (T51)

**Tests:** `TestAMemberSignsNoFewerThanItSavedUnderAllVersions` and `TestAQuestionThatIsDroppedIsAskedAgain`, in `internal/lab/ambush`.

**How T50 showed.** Nobody lied. One of five holders was cut off with a new roster version, whose first epoch the rest counted under the old one.
After the heal its report was saved under the new version. The tally had the right count, 5, but members that had given receipts for all five signed 4.
On real processes that showed with one seed of four; the test shows it every time.

**Cause.** A peer has one member for each version, and each signed only for its own store. The promise is about the peer.
The same held in the other direction, until a report had been handed over.

**Fix.** A member signs the union of what the peer keeps under all the versions that the asker consults, by the asker's own rule (`inquiry.Admits`).

**Not taken.** Copying the report back to the old version: it is called saved before the copy arrives, so a gap would remain.
Signing nothing for such an epoch: a late roster would then leave two epochs with no count.

**T51** made `TestANewcomersReportCountsInAnEpochThatItsVersionMissed` fail with four of seven other seeds. We suspected a loss, wrongly.
The question came two seconds after the version did. Seven of eleven members could not sign yet, and dropped it, so the tally was `stale`. A question three seconds later got all eleven.
An asker now asks once more, halfway through its wait. Keeping such questions at the member would let a liar block its queue with ones that it can never sign.

**`TestAForgedMissingDoesNotUseUpADirectProbe`** failed with one of seven other seeds, and shows no loss either. A round found the missing report 2 s before the test's limit,
and each of the three messages that mend that could wait a second for a heartbeat.
