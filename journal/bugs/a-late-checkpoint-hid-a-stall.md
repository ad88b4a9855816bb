# A late checkpoint hid a stall for good (A20)

**How it showed.** Honest jurors were no majority. A liar kept the last checkpoint that they had voted for, and let it out when every peer was stale. Peers denied an item that all had for 90 s, until the test ended.

**Cause.** That looks like the end of a stall, after which a juror's waits begin again. So it was no longer stuck, and voted for more checkpoints.

**Fix.** A listing's wait is counted in the juror's time at work, and never begins again. Only the waits for proposing do.

**Test.** `TestALateCheckpointGivesAJuryThatListsNothingNoFreshStart`.

**Cost.** After a real stall, what has waited is listed before the first checkpoint.

**Found by** a review of the fix for A10.
