# A crash lost a clearing that every member showed (C2)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** All five members showed a clearing, and were killed within a second. The four that came back scored the message, and were not stale.

**Cause.** A fetched plea counted, and was offered, up to a second before it was saved.

**Fix.** It now waits for the disk, as a listing does. A node whose disk keeps one waiting for 3 s is stale.

**Not chosen.** Being whole only after a clean stop would make every node stale of every item after any power cut from which one member stays away.

**Tests.** `TestAPleaCountsAndIsConfirmedOnlyFromDisks`, `TestANodeThatCatchesUpWaitsForItsDisk`.

**Cost.** Each hop takes two syncs more. A node with a full disk is stale from the next change of any plea.
