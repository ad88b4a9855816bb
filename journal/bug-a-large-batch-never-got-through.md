# A large batch of claims never gets through (D56)

**Open.** Nothing that was accepted is lost.

**How it showed.** Epochs were 10 s, the burst was spent, and 400 other claims came each second. A batch of 10,000 that was sent again after each 429 still got 429 after a minute. One of 3,000 took 5 s.

**Cause.** A repeat is free only within its epoch. In the next it is a new claim, so the batch's head takes the rate again and its tail is never reached. With epochs of five minutes that takes over 1,016 other observations a second.

**What was weighed.** Letting last epoch's claim stand for the new one would drop an epoch in which the sighting should count. Making renewals free would let claims pile up beyond any rate.
Left to try: let a batch that finds the rate unspent run it into debt, which would double the largest burst.

**Test.** Open: `TestALargeBatchThatIsSentAgainIsAcceptedInTheEnd`.

**Found by** a tester, on real processes.
