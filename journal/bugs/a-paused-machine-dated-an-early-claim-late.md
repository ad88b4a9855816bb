# A claim taken just after a start is dated late, if the machine is then paused (K40): open

[Since narrowed](a-claim-was-confirmed-without-a-date.md) to claims that were never confirmed.

**How it showed.** A run of the promise check during which the machine stood still for 24 s broke `once`, and its record was lost. We blamed the leap of the wall clock, and tried to have it again:

| what was done for 24 s | `once` |
|---|---|
| every node paused, in a cut (scene `frozen`) | held |
| nodes and clients paused, in `halves` and `slept_through`, at that run's commit and seed | held |
| every wall clock made to leap, the clients' too, in those two scenes, at that commit and a later one; and in scene `resumed` | held. P68 showed again at the old commit, so the leap is a fair copy |
| the leap, while a third had been restarted in a cut | held, but an item was listed in an epoch in which only one of its six holders had it |

So neither a pause nor a leap alone dates a report wrongly. The last row does, and a tally of such an item breaks `once`. That may be what the lost run met: `slept_through` restarts three nodes. We cannot show it.

**Cause.** Until a node has compared its clock with its neighbours', it [dates claims by the monotonic clock](a-wrong-clock-misdated-claims.md). That stands still in a hypervisor's pause, so they seem younger by its length.

**Why it stays.** The node sees just what it would had it booted with the time of its last shutdown, as machines with no battery do, and then had its clock set. There the same rule saves accepted mail from counting in no epoch.
A claim that is dated late still has a real delivery, and counts once. It is mail of about a second, unless the node is cut off as it starts.

**Found by** the promise check.
