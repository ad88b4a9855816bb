# A slow node stayed stale under a flood (P22)

**Open.**

**How it showed.** In the scene `starved_flood`, with seeds 8523 and 8745, a third flood with shared claims and two nodes have a thirtieth of a core. Those were stale for 13 to 26 s, with cores to spare. No answer was wrong.

**Cause.** Not traced. After a heal the log has "the list is old" for 9 s, and then "gaps" for 4.5 s. So it seems to be what was left of [L2](bug-a-slow-peer-wasted-its-catching-up.md): each update that adds entries takes a pairing, and a flood makes many.

**Left to try.** Checking the certificates of several waiting updates together.

**Test.** `TestSlowPeersStayCurrentWhileAFloodIsListed` plays the scene in the simulator, and is expected to fail. The scene itself does not fail in every run.
The test's peers have a fortieth of a core, since with a thirtieth the simulator just passes. Its list of prices leaves out some of a real node's work.

| simulated share of a core | what happens, in one run of each |
|---|---|
| a thirtieth | after the heal "the list is old", then "gaps", for 9.7 s of the 10 that are allowed |
| a fortieth | over 10 s, and listings miss 95% of the peers |
| a sixtieth | both slow peers, cut off or not, are stale until well after the trace's end |

The ordinary mail has a part in it. With one delivery a second in place of 14, a thirtieth of a core is back after 3.5 s, and after 4.8 s under a flood half as large again.

**Found by** a tester, on real processes.
