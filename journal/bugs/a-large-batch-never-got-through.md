# A large batch of claims never got through (D56)

**How it showed.** Epochs were 10 s, the burst was spent, and 400 other claims came each second. A batch of 10,000 that was sent again after each 429 still got 429 after a minute. One of 3,000 took 5 s.

**Cause.** A repeat is free only within its epoch. In the next it is a new claim, so the batch's head took the rate again and its tail was never reached. With epochs of five minutes that takes over 1,016 other observations a second.

**Fix.** A batch whose new claims the rate has no room for is refused before it spends anything. The rate then builds up, and the largest batch is less than the burst. The bound on what a node claims is as it was.

**What was weighed.** Letting a batch run the rate into debt would double the largest burst, and refuse all other mail for ten seconds after it.
Letting last epoch's claim stand for the new one would drop an epoch in which the sighting should count. Making renewals free would let claims pile up beyond any rate.

**Cost.** A batch of claims takes one more turn at the node's lock. A client that does not send it again after a 429 loses its head too. Small batches go before large ones, which wait for as long as the small ones use the whole rate.
One of 10,000 needs the burst within 500 of full, so it must not always come right after other batches.

**Test.** `TestALargeBatchThatIsSentAgainIsAcceptedInTheEnd`, in `internal/lab/ambush`.

**Found by** a tester, on real processes.
