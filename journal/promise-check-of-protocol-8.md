# The check from outside of protocol 8

A model that had written none of the code listed what is promised of the changes since 546f15f5. It recorded what clients sent and got on real processes under faults, and judged that with a checker of its own.
It found [four gaps around the handover](bugs/four-gaps-around-the-handover.md), of which one is fixed. The plane of streams lost no confirmed mail that could be judged, and gave no low tally.

## What was judged

- No epoch goes back. No rare item is listed, certified or remembered, in a lookup or in `/v1/certified`. No count is too high, and nothing below the bar is scored as popular.
- A certified answer is stale, and has no count. The milter refuses no mail by it, and once it has refused some, no node denies that.
- Once any node has shown a listing, none denies it or lowers its status while it lasts. From 30 s on, all list or remember it.
- A tally that is not stale has every report that a client had seen saved, once. A certificate that a node gave verifies.
- At the end, every campaign that enough relays confirmed is listed or remembered everywhere. Its tally has them all, where the window is long.

A campaign is **unjudged** at the end if too few of its confirmations still bind: their relays left or lost their disks first, or they fell outside one window.
Deadlines were not judged. Nobody lied, clocks were right, and all evidence was claims.

## The runs

Each was made once, at d89f7dc3, with the settings of `init` and 10 s epochs unless it says otherwise. Two campaigns came each second. Versions were signed offline, but in the two runs with real disks and reseeds.
The machine was shared and overfull. Twice the runs under way froze, for about 17 and 23 s, while its memory was nearly full. The shares include the nodes that the faults hit.

| default build | lookups with no verdict | stale tallies | posts refused | unjudged | outcome |
|---|--:|--:|--:|--:|---|
| 7 grow to 14, six epochs late behind a cut; lost `begun.v1` | 46% | 45% | 6% | 0 of 236 | **K212:** 15 of 149 tallies. **K211:** 20 of 9,639 lookups, 2 of 62 certificates |
| 5 grow to 10, two versions late, and a second cut 1 s after the heal | 50% | 34% | 6% | 0 of 287 | **K212:** 11 of 263 |
| the first with 5, at 546f15f5 | 44% | 48% | 3% | 0 of 205 | **K212:** 9 of 148 |
| a signer with a full disk restarts behind the cut | 37% | 42% | 0% | all were stale | **620 of 8,161 denied;** also K211, and low tallies |
| the same with the fix | 58% | 26% | 0% | 0 of 203 | no denial. K211: 4 of 2,700. K212: 34 of 176 |
| a signer is restored behind the cut | 43% | 55% | 0% | all were stale | **K210:** 483 of 7,045; also K211 |
| 6 of 11 go, and are written off; lost `begun.v1`, growth, a wipe | 26% | 21% | 0% | 50 of 271 | right |
| all lose power and `begun.v1` over a change; an even split over the next | 37% | 20% | 1% | 0 of 375 | right |
| random cuts and wipes over four versions, with a follower | 46% | 21% | 1% | 6 of 323 | **K211:** 108 of 21,069, 2 of 150 certificates. All were current only 23 s after the last fault |
| the lease: cuts, pauses, hung disks and wipes; 20 s epochs | 62% | 45% | 6% | 36 of 334 | right, but too stale to show much |
| the same with fewer faults | 17% | 23% | 1% | 0 of 303 | right. Certified 7.5 s before shown |
| the long lease: 70 members, 30 s epochs | 17% | 18% | 0% | 0 of 241 | right. Certified 16.0 s before shown |
| two milters that reject, under cuts and restarts; 20 s epochs | 17% of mail | | | | right: 1,291 scored with no count, 838 refused, none of 1,104 rare ones scored |
| a window of one 6 s epoch: a cut of 25 epochs, restarts, a general pause | 42% | 32% | 6% | 36 of 372 | right |
| the same with a reseed in the cut | 30% | 37% | 8% | 142 of 394 | **Y40:** 58 of 252 campaigns were never listed |

The two runs whose ends were all stale had just been frozen. So U3 is mended only for cuts in which no version begins, and one does every day.

| plane of streams | lookups with no verdict | stale tallies | posts refused | unjudged | outcome |
|---|--:|--:|--:|--:|---|
| 7 grow to 14, late, as above | 46% | 19% | 6% | 0 of 281 | no low tally. **K211:** 11 of 10,489, 1 of 69 certificates |
| the window of one epoch, with the reseed | 43% | 24% | 4% | 95 of 372 | right |
| random faults, with three reseeds | 45% | 27% | 7% | 3 of 335 | right. The script submitted two too late, and failed to sign a fourth |
| random faults, with five versions that add and drop members | 12% | 9% | 1% | 129 of 341 | right |
| 44 members: four versions, cuts, a wipe, a restore, a power cut | 3% | 4% | 2% | 29 of 308 | right |
| real disks that lose unsynced writes; services reseed | 39% | 63% | 35% | 11 of 320, and the last tallies | inconclusive: the script cut the power before its own restore was synced, and that node could not start |
| the same with that mended, and another seed | 25% | 30% | 11% | 4 of 313 | right |
| 44 members: one committee is wiped, then another, then two | 3% | 61% | 2% | 183 of 472 | no wrong answer, but weak evidence: see below |
| an upgrade from the default build, with a backlog and a version that falls due meanwhile | 9% | 7% | 1% | 13 of 376 | right |
| 9 members, 700 campaigns a second for 60 s; a kill, a cut, a reboot of all | 7% | 0 of 70 | 0.4% of copies | 0 of 42,240 | all were listed, but 19,223 late. Past the deadline 931 lookups denied and 562 were low (L130, L131) |

From the first wiped committee on, every tally was stale (J210), though at the end all nodes were `ready`. After the last wipe, 1,470 of 12,716 lookups had no verdict; those that we read said `memory_unread`.
In the overload, two followers of `/v1/changes` last saw 59 campaigns with 4 holders of 5. Ten of those were looked up, and were remembered as popular.

**Not run:** a late version and an upgrade among several committees, an exodus and heavy mail on real disks under streams, an upgrade from 546f15f5's own folders, and a write-off by the services. A first trial of the script was cut short by its time limit.
The checker was not tried on planted lies.
