# Confirmed reports expired unsent (L130 a1 and a3, U2, P12)

**How it showed.** Twelve nodes on one core took 667 deliveries a second each for 10 s. 3,134 of 10,000 items were never listed. On idle cores, nor was anything that five nodes took in a cut of four epochs.

**Cause.** A node confirmed 1,050 a second whatever the pace, and stopped sending a report two epochs after its own. With no window, nothing sent it later.

**Fix.** A node refuses what it could not send in time. What is unsaved all the same joins [the arrears](../one-queue-for-confirmed-mail.md), and is renewed, with no window too. A member counts it in its own epochs.

**Tests.** `TestAllThatIsConfirmedOfABurstBeyondTheHardwareIsListed` (`internal/lab/sim`); `TestARelayRefusesWhatItCouldNotSendInTime`, `TestLateMailCountsInItsOwnEpochsWithoutAWindow`, `TestArrearsOutliveTheirFiles` (`internal/lab/ambush`).

**Cost.** 429s below the fixed rate, a new record in the log, and renewals that protocol 6 refuses. With no window, a report that is over four epochs late meets only others that are late too.

**Found by** a model that overloaded small networks, and one that read the journal. Neither had written the code.
