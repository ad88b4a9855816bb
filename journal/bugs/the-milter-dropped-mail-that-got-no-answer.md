# The milter dropped mail that got no answer (C6, E13, F50, F51)

**Found by** a model that tested the API and gateways (C6), and a model that tested the mail connectors, and had not written them.

**How it showed.** Mail that came while a gateway's node was paused was never counted, if the node was then killed or the milter restarted, and the log did not say so. `watch` never named mail from a restart of the node.

**Cause.** A request that timed out was left to the node's socket. Only gateways kept any mail, and a stop neither awaited nor logged it.

**Fix.** Every milter keeps every message that got no answer, and sends it again as `unanswered`. Each is in a file of its own before the mail server gets its answer, and the next process sends what is left. A stop waits 5 s, and logs how many are on no disk.

**Test.** `TestMailThatGotNoAnswerOutlastsARestartOfTheMilter`, `TestMailIsCountedThoughTheMilterIsKilledWhileItsNodeIsAway`, `TestMailThatGotNoAnswerIsSentAgainOrLoggedAsGivenUp`. `TestSlownessIsBounded` now waits, after its checks, for its kept message to expire.

**Cost.** A stop can take 5 s more. While the node is away, a message waits up to 1 s for the disk, which then has its addresses.

A later tester found that what a full disk refused was dropped too (F51). It is now kept (`TestMailThatAFullDiskRefusedIsSentAgain`).

**A longer outage still lost mail (F50),** since a node took no claim that was over an epoch old. It now signs such a claim with its own date, once it is sure of its clock, and that goes the way of all late reports. The milter waits a week, unless it is nearly full.
The tests are `TestMailIsCountedThoughItsNodeIsAwayForEpochs`, `TestAClaimThatWaitedForEpochsCountsUntilItsOwnWindowEnds` and `TestOldMailLeavesRoomForNew`.
Addresses now stay on the milter's disk for as long. A milter that restarts under a fast clock dates its waiting mail too early.

**Expected to fail,** for a milter that is full: `TestAllOfABusyRelaysMailOutlastsALongOutage`. Stamps still expire.
