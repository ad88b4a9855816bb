# A node that caught up skipped the lease (Y64)

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** A split over a roster change healed for all but one node. Another said `popular` after 1.0 s, and that one denied until 2.7 s.

**Cause.** A node that catches up goes by dates, and went by the update's alone. An update that had waited for a head had used its [lease](../the-lease.md) up.

**Fix.** It goes by the date of the earliest head that began the lease too.

**That was not enough.** Dates are read by the clock. With epochs of 8 s, a member whose clock was 2 s fast restarted in the lease, and showed a listing 3.4 s into a cut, which can take 4.5 s to notice. In about 35 tries the tester caught no denial.

**Second fix.** Every node now waits by its monotonic clock, from when the update came and from when the head did. One that is catching up may cut either wait short by the date, but only with a margin for its own clock. For the update that is 4 s. For the head it is the age at which that proposer's newest head arrived.
An entry that was due by the dates at the start may have been shown before. It is shown again at once, and the node is stale until the margin has passed.

**What failed.**

- A margin of 4 s for the head too. A peer that woke from a pause then showed a listing too late for `TestAPeerThatWakesDeniesNothingThatWasListedMeanwhile`.
- Taking the head's margin for the update too. In the test the fast node is itself the proposer of heads, so it saw no error, and showed the item after 3.3 s as before.
- We had guessed that only a node which catches up is affected. A running one went by the update's date too, and had only the head's arrival to time.

**What is left.** A lying proposer can date a head up to 7 s back, and so shorten the head's wait at a node that is catching up. The update's wait still holds. We have no test of that.

**Tests.** `TestAPeerThatCatchesUpWaitsForTheLeaseToo`, `TestAFastClockDoesNotEndALeaseAtARestart`.

**Cost.** A proposer whose clock is fast delays a listing by as much. A start can be stale for up to 4 s, while it still scores mail.
