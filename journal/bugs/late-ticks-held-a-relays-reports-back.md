# A busy relay with late ticks never sent the end of an epoch (S6)

**Tests:** `TestABusyRelaysReportsAreAllSent` and `TestABusyRelaysReportsAreAllSentThoughALiarAddsToItsWork`, in `internal/lab/ambush`.

**How it showed.** A relay had 30 times the planned mail, and its ticks came every 150 ms. It was never stale and refused nothing, but the items of most of each epoch were never listed.

**Cause.** Any steady gap over 100 ms cut the reporter's room to a sixteenth, whether or not work was what made the ticks late. The newest epoch goes first, so the rest of the older one never went.

**Fix.** That limit applies only while the peer's ticks average 5 ms of reckoned work, which could explain the lateness on a machine twenty times slower. Otherwise the limit is 250 ms, as for all other budgets.
A limit of 250 ms throughout had been tried, and fails `TestOverloadedMachinesGoOnListing`.

**What is left.** A relay whose ticks are both late and that busy was still treated as overloaded, until [a further fix](a-flood-kept-a-large-relay-from-reporting.md).

**Cost.** None seen: that test's overloaded machines list 189 items a second, against 180 before.

**Attacked.** One lying mate made the relay that busy, with 2,000 true claims a second, and the same items went unlisted. The further fix mends that: prompt receipts tell it from an overload.

**Found by** a review of `2365766`.
