# A port that a test had found free was in use

Found by running the mail tests twenty times on crowded cores.

**How it showed.** Once in 20 runs of `TestAGatewaysMailIsCountedThoughItsNodeIsAwayForEpochs`, a milter could not bind its port, though the test then found something listening there.

**Cause.** By reading: `freeAddress` listens on a port to try it. If another test forks just then, its child has that listener until it execs.

**Fix.** `freeAddress` holds `syscall.ForkLock` meanwhile. No test stages the race.
