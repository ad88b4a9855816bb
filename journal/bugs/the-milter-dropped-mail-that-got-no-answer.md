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

**That left a busy relay, and stamps.** Each waiting message had a goroutine and a place in memory, so only about 3,500 outlasted an outage: four minutes of the brief's mail. The folder is now the queue, and 64 senders read from it.
It holds ten hours of such mail. It must have some bound, since the mail server's queue may share the disk, and to fill that would stop the mail.

A node refused a stamp that had expired as it waited. It now takes one that was good when its message came, and renews it like one that it could not send. The protocol is as it was.

The tests are `TestAllOfABusyRelaysMailOutlastsALongOutage`, which now gives the milter its folder, `TestWaitingMailLeavesHalfOfTheFreeDisk`, `TestAStampThatExpiredWhileItWaitedCountsInTheWindow` and `TestAGatewaysMailIsCountedThoughItsNodeIsAwayForEpochs`.
An outage can now cost 2 GiB of disk, and about 60 MB of memory.
