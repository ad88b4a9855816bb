# A node that caught up skipped the lease (Y64)

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** A split over a roster change healed for all but one node. Another said `popular` after 1.0 s, and that one denied until 2.7 s.

**Cause.** A node that catches up goes by dates, and went by the update's alone. An update that had waited for a head had used its [lease](../the-lease.md) up.

**Fix.** It goes by the date of the earliest head that began the lease too.

**What is left.** Dates are read by the clock. With epochs of 8 s, a member whose clock was 2 s fast restarted in the lease, and showed a listing 3.4 s into a cut, which can take 4.5 s to notice. In about 35 tries the tester caught no denial.

There are three ways out, none tried. Every node could wait 4 s more, which is over our aim of 10 s. A restarted node alone could, but its list would then lack what it had shown. Or it could be stale for a lease after every catch-up.

**Tests.** `TestAPeerThatCatchesUpWaitsForTheLeaseToo`. Expected to fail: `TestAFastClockDoesNotEndALeaseAtARestart`.

**Cost.** A proposer whose clock is fast delays a listing by as much.
