# Two relays' arrears made every node stale while two others were down (Y24)

**Found by** a model that tested [the rule for late counts](nodes-were-current-while-counting-was-behind.md), which caused it, and had not written it.

**How it showed.** Two of seven came back from a cut with 50,000 reports each, and two others were stopped. A node with no fault was stale for 41 and 44 s.

**Cause.** A juror with arrears from a cut voted for no pulse. That is meant for a general outage, but here three of seven were left.

**Fix.** It holds pulses back only until it gets one that was made well into its cut. The rest have then been answering without its mail all along. Dropping the rule would have nodes deny confirmed mail after an outage.

**Tests.** `TestTheArrearsOfTwoRelaysMakeNobodyElseStale`, and for the rule itself `TestNobodyDeniesWhatWaitsInTheArrearsOfAGeneralOutage` (internal/lab/ambush).

**Cost.** The rest deny what waits in such relays' arrears, as they did during the cut (L131).
