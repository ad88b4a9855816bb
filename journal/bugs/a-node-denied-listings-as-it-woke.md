# A node denied listed items as it woke from a pause (P11)

**Fixed:** first for pauses, and then by [the lease](../the-lease.md) for cuts, hung disks and the short pauses of U7.

**How it showed.** After a pause of 2.5 s a node was not stale, and lacked what had been listed meanwhile. The same happened up to 3.6 s into a cut.

**Cause.** Only 4.5 s of silence made it stale.

**Fix.** A node's standing lapses a second and two round trips after its last tick. That is judged at each request, so it holds before the first tick after waking.
The node then compares with its neighbours anew, and has gaps until it is level. Followers do the same.

**What failed on the way.** With a flat second, a peer on a thirtieth of a core took one long tick for a pause, and soak seed 102397 failed. A slow peer's round trips are long, so the limit now grows with them, [to 2 s](short-pauses-hid-a-long-one.md).

**What that left.** A lookup asks nobody, and a silent link looks like an idle one until a heartbeat is overdue. More heartbeats would shorten that, and never end it.
A pause of about a second is not noticed either; a running peer's list can be as far behind.

The promise check once printed 5.0 s, in `one_way`. That is counted from before the command that makes the cut, and its clients were up to 1.2 s late in that run.
A neighbour is heard for 4.5 s from the sending of a heartbeat that it has echoed, and none that is sent during a cut is echoed, in whichever direction that is (`TestACutInOneDirectionIsNoticedAsSoonAsAnyOther`).

**Tests.** `TestAPeerThatWakesDeniesNothingThatWasListedMeanwhile`, `TestAFollowerThatWakesIsStaleUntilItHasWhatItMissed`, and the scene `blinks`.
For cuts: `TestNobodyDeniesAnItemOnceAnybodyHasFlaggedIt` and `TestAPeerDeniesNothingThatIsListedEarlyInACut`.

**Cost.** A node that is starved of the processor for over a second is stale for some round trips more. In `churn` and `hostile` on 100 simulated peers,
`stale_share` went from 0.0039 to 0.0042 and from 0.034 to 0.035, with the fixes of A17, P7 and L2 and the lab's new attacks.

**Found by** a review of `2365766`.
