# A clock that was fast for one tick dropped all pending reports (S12)

**Tests:** `TestAClockThatIsPutRightLosesNoReport` in `internal/lab/ambush`; the reporter's transcript `fast-clock`.

**How it showed.** A holder restarted with a clock that was an hour fast for one second. Its logged report stayed `pending`, was never sent, and its item was not listed.

**Cause.** The reporter gave a report up for good as soon as the wall clock said that its epoch had closed.

**Fix.** Such a report only waits. It is given up with its epoch's file, which the calendar drops only as far as time has really passed.

**Cost.** Reports that were never saved stay in memory for two more epochs.

**Attacked.** Its test fails when a fast clock drops reports again. Reading the rounds and the calendar found no other way for a clock to drop one.

**Found by** a review of `2365766`.
