# A report was called saved before its twin's copies had left (S140)

**How it showed.** Once an idle holder synced its receipt at once, `TestReportsSavedAtTheHomeAndAtItsTwinMeet` saw no copy go to the twin before it killed the holders. So if liars had signed, the report was lost.

**Cause.** A holder makes the twin's copies itself on its own path, and for members that are its neighbours. Those were lazy, and waited up to a second. A receipt hurries only what waits on the wheel.
The fault is older: at `a4c60e4b`, four of the test's five holders said `saved` too soon.

**Fix.** A holder's own copies go by the wheel too.

**Test.** `TestAReportHasLeftForItsTwinBeforeItIsCalledSaved` in `internal/lab/ambush`.
