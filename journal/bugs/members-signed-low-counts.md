# Members that had lost their disks, or just woken, signed counts below their receipts (K4, S4, P5, N6, N8, P18)

**Narrowed.** `TestAHomeThatAllComesBackFromBackupsSignsNoLowCount` is expected to fail.
**Tests:** `TestAWipedMemberSignsNoLowCountWhereLiarsHoldItsCommittee`, `TestARestartDoesNotMakeAWipedMemberBelieveLiars` and the rest of `internal/lab/ambush/signing_test.go`, and `roll.txt` in `internal/core/member`.

**How it showed.** A committee that had all lost their disks signed 0 for three saved reports. So did one wiped member whose lying mates linked first,
members that had just been paused or cut off, and one whose disk had failed.

**Causes, and fixes.**
- A member caught up from half of its committee, which liars can be. It now takes a majority without itself.
- It counted mates that were behind too, as under a third can have lost their disks. One that has lost its own now counts none of them. It tells that from a network's
  first start by an update from before it started. A note in the log says that it has caught up, or a second restart would pass for a kept disk.
- It took 4.5 s to notice a cut, and answered questions ahead of the batches that had come first. Now it calls a roll after each question, and signs once a majority has answered
  and it has fetched what they announced. That replaces the rule about being bypassed. One roll serves all the questions that wait, so liars cannot multiply it.
- Where liars hold the committee, a majority can be all liars. So a wiped member signs for the epochs that it missed only once it is level with all its mates but one. Until then the note stays out of its log.
- With a failed disk it wanted no batches, so it seemed level with everyone. It now neither signs nor vouches.

**What failed on the way.** A question can now wait while its epoch expires. Soak seed 30 had members sign 0 for that; they now sign nothing.
The scene `blinks` still showed one low count: the second that a member waits for a fetch ran from the question, so a late roll left none of it. It now runs from the roll, and mates that missed the roll are passed over.

**Cost.** A new kind of message, one more round trip for a tally, and one small record an epoch. Unless the network is tiny, a committee of even size needs one more mate to catch up.
If half of one start on empty disks in a working network, they sign nothing for two epochs, and are not `ready` for five.
While two mates are away or silent, a wiped member signs nothing of the epochs that it missed; so wipes in turn can then leave those tallies stale, with all their holders.

**What remains, and why no rule ends it.** A whole committee with old disks signs too low. Each member has the same log, and hears the same from every mate, as after a power cut in a
network where the report was never made. Then it must sign, or no saved report would be counted after a power cut. Asking the twin or the holder only moves the case to where those are restored too.
The same goes for a wiped member whose mates all lie, or were wiped too: it hears what it would from honest mates that have nothing. It could be safe only by never signing for those epochs, whoever has answered.
A member that was cut off a moment ago can also sign too low, if liars and those cut off beside it are a majority. The tally's count does not rest on any of these signatures.

To wait for every mate was tried first. But with no liar and one member down, wipes in turn
then leave a saved report with no count at all (`TestATallyOutlivesWipesInTurnWhileAMemberIsDown`). So one may be away.

**Attacked.** Liars who announced a batch first, and never served it, got a signed 0; so did a member that could get it from nobody (`TestLiarsWhoHoldUpAFetchGetNoLowCount`).
It now asks one more mate in each tick, and signs only if it has what a majority announced. Each question has its own second: they shared one, so a later question could get none.
That also mends P18, in which a member with a clock 7 s slow refused an epoch's first batches and signed 0 (`TestAMemberWithAWrongClockSignsNoLowCount`). The scene `clocks` has since held for four seeds, so a wrong clock needs no rule of its own.
Liars whose batches do not exist now count as silent (`TestBatchesThatDoNotExistStopNoCount`). The stricter catching up had caused [two bugs](members-were-not-ready-for-five-epochs.md).

**Found by** a review of `2365766`.
