# Two relays' arrears make every node stale while two others are down (Y24)

**Open.**

**Found by** a model that tested [the rule for late counts](nodes-were-current-while-counting-was-behind.md), which causes it, and had not written it.

**How it showed.** Two of seven came back from a cut with 50,000 reports each, and two others were stopped. A node with no fault was stale for 41 and 44 s.

**Cause.** A juror with arrears from a cut votes for no pulse. That is meant for a general outage, but here three of seven were left.

**To try.** Hold pulses back only if no jury worked during that cut. Dropping the rule would have nodes deny confirmed mail after an outage.

**Test.** `TestTheArrearsOfTwoRelaysMakeNobodyElseStale` (internal/lab/ambush), expected to fail.
