# Thin lines go stale under a flood, and are slow to recover from a split (N44)

**Fixed** by [the pace](../pace.md). What follows is from before that.

**Tests,** in `internal/lab/sim`: `TestThinLinesStayCurrentWhileFastPeersListAFlood` and `TestThinLinesRecoverFromASplit`.
`TestTheSeedWithAFloodOnThinLines`, which is seed 200269 of the soak, passes.

**How it showed.** Two of 15 peers have lines of 2 Mbit/s, while the others list 500 items of junk a second. The two are stale for 19 and 26 s of a minute.
And 26 peers on such lines, with the planned mail, are split for 10 s. Four epochs after the heal all are still stale. Neither gives a wrong answer.

**Cause.** Under the flood, each of 14 neighbours keeps a message of junk on its way, so the one that serves an update has a fourteenth of the line.
A full update then takes seconds, its fetch times out, and others are asked too. Each came three to five times: 105 kB/s, for 19 kB/s of entries.
After the split, the mail of the cut is sent again on lines that have little to spare. Half of the reports are saved by the end, and jurors refuse checkpoints while items wait.

**What was tried.** Giving a fetch of an update twice as long, or 3 s more, on a slow line. The peers were no less stale, and listings reached them later:
one link's share is too small, however long one waits. For the split, a burst of 64 retries in place of 4,096 left every peer stale as before.
[Repeating nothing on a full line](a-full-line-was-filled-with-repeats.md) took the reports that are saved from under a fifth to a half.

**A heartbeat that asks for room.** A congested peer that fell behind said so, and its neighbours dropped what was long, but for updates and proposals. The two were then stale for 20 s, not 28.
With 2 s more for a fetch, and the request kept up for 10 s, it was 11 s. With short messages dropped too it was 7 s, where 5 are allowed, and they got no receipts meanwhile. None was kept.
Liars ignore such a request, and took a quarter of the line. Liars with faster lines can take all of it, which no protocol can prevent.

**Four rules for the split.** Members that are catching up ask every mate for its whole inventory every 4 s, which grew to a quarter of the line. Jurors lack too many proofs for a long proposal to pass.
So a congested peer asked a mate again only once it was level, began with proposals of 64 entries, told three mates of a proof and not eight, and one proposer of what waited and not twelve.
Together those left 420 of 730 items late; no fewer of them helped, and none was kept. Batches then took 40% of the line until 17 s after the mail had ended.

**Left to try.** Why each report comes in about three batches on such lines.

**Found by** the soak, and a review of overload.
