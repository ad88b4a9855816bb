# `make test-growth` failed on two cores (T1)

**Showed.** `taskset -c 0,1 make test-growth` had late counts and pending reports within two minutes, in two runs of two.

**Cause.** `go test` ran two of its networks at once. Their 47 processes took all of both cores.

**Fix.** The target runs one network for every two cores. No test's workload or limits changed.

**Test.** `TestOnTwoCoresOneNetworkGrowsAtATime`, in `e2e`, checks the call. It cannot show that one network fits two cores; only running the target does.

**Cost.** On two cores the networks run in turn, so the target takes longer.

**Attacked.** Only by reading: one core gives `-parallel 1`, and never 0.

**Found by** a review of `2365766`.
