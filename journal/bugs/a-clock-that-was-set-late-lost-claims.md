# A clock that was set late lost claims (Y43)

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** Two of seven members were cut off together. One started with its clock a year fast, and said that it had taken a claim. The clock was set six epochs later, and the claim never counted.

**Cause.** A claim that is signed by an unchecked clock is signed again if that is set. But it was let go after three epochs, a rule from before late mail could count.

**Fix.** It waits until the clock is compared, up to a million claims. It is also [no longer confirmed](a-claim-was-confirmed-without-a-date.md).

**Cost.** Memory for those claims, on a node that has been cut off since a reboot.

**Test.** `ambush.TestAClaimCountsThoughAFastClockIsSetOnlyEpochsLater`.
