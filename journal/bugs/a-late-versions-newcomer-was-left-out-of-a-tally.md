# A newcomer's saved report was left out of an epoch that its version had missed (T21)

**Test:** `TestANewcomersReportCountsInAnEpochThatItsVersionMissed`, in `internal/lab/ambush`.

**How it showed.** A version spread over an epoch late. Its newcomer had it in time, and took mail in its first epoch, which was saved once the version had spread.
Older members' tallies of that epoch lacked the report, and were not stale. Those of the next had it.

**Cause.** Such an epoch is counted under the old version. The new one's committees were asked too, and sent the report. But the asker left it out, by the rule that is meant for reports of earlier versions: its holder was not on the roster that counted.

**Fix.** That rule applies only to earlier versions (`open.admits`).

**Cost.** None.

**Found by** a simulation of random roster changes.
