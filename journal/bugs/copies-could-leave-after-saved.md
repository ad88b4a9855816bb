# A report's copies could leave after it was called saved (W1), and two waits that were too long (W2, W3)

All came from reading the code of the wheel, of syncs on demand and of the kernel timer. None was seen in a run.

**W1.** Liars who hold a home can sign at once, so a receipt sends its reports' remaining copies before they are called saved. That had two holes.

- The tick let go of its lock before it sent its frames. A client's call could start a sync in between, and a kill then lose the copies of a saved report.
  The tick now keeps the lock. **Test:** `TestNoSyncBeginsBeforeATicksFramesHaveLeft`.
- A copy that had waited for room on its link was still lazy, though its slot and its receipt had passed. It waited up to a second more.
  What has waited for room now leaves at once. **Test:** `TestWhatHasWaitedForRoomWaitsForNoSlot`.

A copy still waits while its link is full. That is a part of S1.

**W2.** After a late tick the kernel timer had already expired, so the tick never gave way. On one thread, syncs and lookups then waited until some Go timer woke the runtime's monitor, which may be a second.
[The first kernel timer](../transport.md) had that fault and its cure, and the second had only the fault. **Test:** `TestATickThatIsLateStillGivesWay`.

**W3.** A call that only repeated mail waited for records that nobody had asked to be synced: up to half a second. **Test:** `TestAClientThatRepeatsItsMailIsSyncedAtOnce`.
