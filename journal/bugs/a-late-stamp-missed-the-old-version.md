# A stamp that crossed a roster change did not count in its own epoch (S30)

**Tests:** `TestAStampThatCrossesARosterChangeCountsInItsOwnEpoch` in `internal/lab/ambush`, and `TestALateStampIsSavedOnlyOnceItIsForItsOwnEpochToo` in `internal/node/api`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied, and nothing failed. A stamp of a version's last second reached its relay in the next version's first, and was called saved.
The tally of its own epoch was 0, and not stale. Items that needed it beside three holders of the epoch before were never listed.

**Cause.** The holder filed a stamp only under the version in force when it came, and reports are refiled only forwards. The epoch of its date is counted under the version before.

**Fix.** It is filed under that version too, if the holder has a seat there and the stamp is true there. `?wait=saved` waits for both receipts.
A stamp must still be true under the version in force, so a retired source gains nothing.

**Cost.** Such a stamp is sent twice, as it would have been had it come in time.
