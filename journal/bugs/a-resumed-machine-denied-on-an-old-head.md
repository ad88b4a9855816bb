# A resumed machine denied on an old head (P68)

**Test:** `TestAMachineThatIsResumedDeniesNothingThatWasListedMeanwhile`, in `internal/lab/ambush`.

**How it showed.** The virtual machine that ran the promise check stood still for 24 s. As it resumed, one node of 48 gave 110 verdicts on a head from before, and was not stale.

**Cause.** A lookup noticed a pause only by the monotonic clock, which runs through a suspend but had not run through this. The wall clock's leap was noticed only by the next tick.
Our tests paused processes, and never a machine.

**Fix.** A leap of the wall clock by over 2 s counts as a pause, and each request looks for it. If neither clock shows the pause, only the neighbours' next heartbeats can (P11).

**Found by** the promise check's rule `headed`, by accident.
