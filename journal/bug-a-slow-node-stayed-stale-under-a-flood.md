# A slow node stayed stale under a flood (P22)

**Open.**

**How it showed.** In the scene `starved_flood`, with seeds 8523 and 8745, a third flood with shared claims and two nodes have a thirtieth of a core. Those were stale for 13 to 26 s, with cores to spare. No answer was wrong.

**Cause.** Not traced. After a heal the log has "the list is old" for 9 s, and then "gaps" for 4.5 s. So it seems to be what was left of [L2](bug-a-slow-peer-wasted-its-catching-up.md): each update that adds entries takes a pairing, and a flood makes many.

**Left to try.** Checking the certificates of several waiting updates together.

**Test.** Only the scene shows it, and not in every run.

**Found by** a tester, on real processes.
