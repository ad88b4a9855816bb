# One version could replace every member (O15)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Six relays joined and the six founders left, in one version. All saved reports were lost.

**Cause.** Leavers and newcomers never link, so only those who stay can hand the reports on.

**Fix.** A version that admits peers puts the leaves off, unless most of the old members stay. Offline, a draft in which none stays is refused.

**Tests.** `TestAVersionThatAdmitsPeersKeepsMostOfTheOldOnes` (internal/authority/change).

**Cost.** Such leaves wait for the next version.

**The finder's script** and its control end undecided. They wait for a leaver to show mail of its last epoch, of 4 s, and it has left before [the lease](../the-lease.md) is over. Both pass if they ask a newcomer, with the same limit.
