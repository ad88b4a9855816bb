# A running node refuses claims while its clock is wrong (N82): open

**Test:** `TestAClaimThatComesWhileARunningClockIsWrongCounts`, in `internal/lab/ambush`, is **expected to fail**.

**How it showed.** Three tests of the first protocol had a running node's clock jump, and asked that its claims count in the epoch in which they came.
They were [retired](liars-second.md), and the node now answers 503. The milter does not try again, so that mail is never counted.

**Cause.** `firstEpoch`, in `peer/observe.go`, refuses a claim once the neighbours show the clock to be wrong. That is older than the means to log a claim and date it later (K3).

**Fix tried.** With that refusal deleted, the test passes. `TestAClaimIsRefusedWhileTheClockIsWrong` and the documents, which promise the refusal, would have to change with it.

**Found by** bringing the retired tests back.
