# A gateway lost mail after a pause, if its node had no epoch or served another gateway too (D92, D93)

**Found by** a tester of the fixes for [D74 and D87](a-gateways-waiting-mail-was-sent-in-a-burst.md), on real processes.

**How it showed.** A node was frozen for 40 s under 100 letters a second, was restarted, and could not reach its peers for 25 s. Of the letters that had waited 8 to 10% never got all their reports, and nor did 7% of the live ones.
The log said so of thousands that had been taken (D92). With two milters on one node, 1 to 3% of the live letters lacked a report after the pause (D93).

**Cause.** A node with no epoch takes mail, and answers 503. The gateway did not charge such live mail to its pace, so waiting mail drove the node over its rate. That refusal was a 503 too, and only a 429 was sent again.
And each of two gateways took four fifths of the rate for its own.

**Fix.** Mail that gets 503 is charged. A refusal for the rate is known by its words too, and live mail that gets one joins the waiting. A 503 that says the mail was taken is no failure.

**Cost.** Under mail beyond the node's rate the queue fills, and each letter that is given up has a second line in the log.

**Test.** `TestNoLetterIsLostAfterAPauseAtANodeThatIsSharedOrHasNoEpoch`, in `internal/mail/scan`. Before, 7,206 of its 8,000 letters were reported. In the tester's two cases, none of 789 sampled letters now lacks a report.
