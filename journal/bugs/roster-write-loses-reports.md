# One failed write of a roster lost reports that were on disk, and saved (D4)

**How it showed.** A new roster version could not be written, once. The node logged that and went on. After any restart before the next version, it had none of its reports or receipts under that version.

**Cause.** The error was swallowed, and a start skips each record of a version that it lacks.

**Fix.** The log notes the highest version that a record names, and a sync does not succeed until that version is on disk. A failed write is tried again every 2 s, so
a fault that passes before the version takes effect costs nothing. Going by the clock, as a first trial did, would have failed the disk an epoch early, and trusted a clock.
Writing a chain now also syncs its folder when every file is there already, since the earlier try may have failed at just that step. A failed reading of the keys, at a new version or on SIGHUP, is tried again in the same way.

**Tests.** `TestReportsSurviveARestartAfterARosterCouldNotBeWritten`, `TestNothingIsOnDiskUnderARosterThatIsNot` (`internal/node`).

**Cost.** A node that still cannot write the version when it first needs it has a failed disk: 507 until it is restarted.

**Attacked.** It held. No test failed without the retry, so `TestARosterThatCouldNotBeWrittenIsTriedAgain` is new, and the first test no longer takes a refusal after a fault that passed in time.

**Found by** a review of `2365766`.
