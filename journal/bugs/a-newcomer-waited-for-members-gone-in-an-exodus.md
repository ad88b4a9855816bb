# A newcomer waited for members that had gone in an exodus

**Fixed.** **Found by** CI's job `growth`, on real processes, once its survivors were current in time.

A dropped peer came back in the version after a write-off. It was current, but not ready two epochs later. In the ambush it took four.

**Cause.** Nobody could inherit from before the exodus. A newcomer knows that once every former member has given all, but the write-off had kept two dead members on its roster. So it waited until the hand-over had stalled.

**Fix.** In the version after a write-off, a connected member does not wait for mates that were on the write-off and have been silent for its first 4.5 seconds.

**Cost.** If such a mate comes back later, the newcomer has been ready before it had that mate's reports. That was already so after the stall.

**Test.** `TestANewcomerAfterAnExodusIsReadyInItsFirstEpochThoughSomeStayAway`.
