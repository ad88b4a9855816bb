# Thin lines go stale under a flood, and are slow to recover from a split (N44): open

**Tests,** in `internal/lab/sim`: `TestThinLinesStayCurrentWhileFastPeersListAFlood` and `TestThinLinesRecoverFromASplit` are **expected to fail**.
`TestTheSeedWithAFloodOnThinLines`, which is seed 200269 of the soak, passes.

**How it showed.** Two of 15 peers have lines of 2 Mbit/s, while the others list 500 items of junk a second. The two are stale for 19 and 26 s of a minute.
And 26 peers on such lines, with the planned mail, are split for 10 s. Four epochs after the heal all are still stale. Neither gives a wrong answer.

**Cause.** Under the flood, each of 14 neighbours keeps a message of junk on its way, so the one that serves an update has a fourteenth of the line.
A full update then takes seconds, its fetch times out, and others are asked too. Each came three to five times: 105 kB/s, for 19 kB/s of entries.
After the split, the mail of the cut is sent again on lines that have little to spare. Half of the reports are saved by the end, and jurors refuse checkpoints while items wait.

**What was tried.** Giving a fetch of an update twice as long, or 3 s more, on a slow line. The peers were no less stale, and listings reached them later:
one link's share is too small, however long one waits. For the split, a burst of 64 retries in place of 4,096 left every peer stale as before.
[Repeating nothing on a full line](bug-a-full-line-was-filled-with-repeats.md) took the reports that are saved from under a fifth to a half.

**Left to try.** Only the receiver knows that its line is shared. It could tell its neighbours, in a heartbeat, to send nothing but updates while it has gaps.

**Found by** the soak, and a review of overload.
