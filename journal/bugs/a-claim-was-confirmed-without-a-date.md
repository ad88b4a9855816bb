# A claim was confirmed before it had a date (K3, K40)

**Found by** a review and the promise check: see [K3](a-wrong-clock-misdated-claims.md) and [K40](a-paused-machine-dated-an-early-claim-late.md). A model that judged the known issues again showed that neither was beyond a fix.

**How it showed.** In virtual time, a wiped node with a slow clock took a claim, crashed, and dated it six epochs early. A restarted node took one, was paused with its machine, and dated it two epochs late.

**Cause.** A node said that it had taken a claim when it could not know the time. And each start forgot two things that were still true: that the neighbours had borne the clock out, and how long the machine had run when a claim came.

**Fix.**

- The log notes when the machine was booted, by a clock that was compared. A start that finds the same instant is sure of its clock, and its claims keep their dates.
- Any other claim is logged with the kernel's boot id and uptime, which date it after a crash.
- That does not outlast a reboot, so such a claim is not confirmed: not by the API, as a spam report or on the Pyzor port. The API first waits 2 s for the neighbours.

**Not chosen.** The trial patch refused every claim until the clock was compared. Twelve tests failed, and a relay that restarted in a cut could have confirmed nothing.

**Cost.** A short record in each epoch, and 45 bytes more for an undated claim. A node that is rebooted or wiped in a cut confirms no claim until that ends.

**What is left of K40.** The unconfirmed claim is kept, as the milter does not send it again. A hidden pause and a slow clock being set give the same readings of both clocks, and need dates that are the leap apart.
We take it for the clock, which is usual after a reboot, and loses no mail. `TestAClaimTakenBetweenARebootAndAPauseCountsInNoLaterEpoch` is expected to fail.

**Tests.** In `internal/lab/ambush`, the two that were marked pass as they were; also `TestAClaimThatIsConfirmedUnderASlowClockOutlivesReboots` and `TestAPeerStaysSureOfItsClockThroughRestartsInACutUnlessThatIsSet`.
`api.TestAClaimIsConfirmedOnlyWithADate` and `inlet.TestASightingWithNoDateIsKeptAndNotCalledSaved`.
