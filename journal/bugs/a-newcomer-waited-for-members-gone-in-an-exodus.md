# A newcomer waited for members that had gone in an exodus

**Fixed, at a cost that is open (W410).** **Found by** CI's job `growth`, on real processes, once its survivors were current in time.

A dropped peer came back in the version after a write-off. It was current, but not ready two epochs later. In the ambush it took four.

**Cause.** Nobody could inherit from before the exodus. A newcomer knows that once every former member has given all, but the write-off had kept two dead members on its roster. So it waited until the hand-over had stalled.

With mail flowing, the survivors also take two epochs to deal their rows.

**Fix.** One who joins in the version after a write-off does not wait for the hand-over, as at 255bbc7b. `growth` then passed three runs of three.

**A wrong guess.** The first fix only stopped waiting for silent mates. It passed the ambush, which has no mail, and failed all eight runs on real processes.

**Cost.** In that one version, a newcomer's `ready` does not say that the hand-over is over. An operator who replaces disks by it can lose reports. **That is open.**

**Test.** `TestANewcomerAfterAnExodusIsReadyInItsFirstEpochThoughSomeStayAway`.
