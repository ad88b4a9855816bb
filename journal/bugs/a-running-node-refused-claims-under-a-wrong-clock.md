# Claims that came while a running node's clock was wrong never counted (N82)

**Tests:** `TestAClaimThatComesWhileARunningClockIsWrongCounts` in `internal/lab/ambush`, `TestABatchIsRefusedUnderAWrongClockAndAllOfItIsHeld` in `internal/node/api`,
and `TestEverySightingReachesAPeerWhoseClockIsWrong` in `internal/mail/inlet`.

**How it showed.** Three tests of the first protocol had a running node's clock jump, and asked that its claims count in the epoch in which they came.
They were [retired](../liars-second.md), and the node answered 503. A claim that was not sent again was never counted, and one that was could be counted an epoch late.

**Cause.** The node forgot a claim that it refused.

**Fix.** It still answers 503, as the documents promise, and signs nothing. But it keeps the claim in memory, and once the clock is set it dates it by its monotonic clock (`Peer.hold`).
The API and the filter port go on to their other claims, so that all are kept. The first test used to ask for no error, and now asks for the refusal and the count.

**Not taken.** Logging the claim and answering 200, as at a start (K3), passes too. But after a crash nothing says when such a claim came: one that had been confirmed would be lost, or counted hours late.

**Cost.** Up to three epochs of claims in memory. They are lost in a crash, or if the clock stays wrong until their epoch has closed; the client has been told 503 of each.

**Found by** bringing the retired tests back.
