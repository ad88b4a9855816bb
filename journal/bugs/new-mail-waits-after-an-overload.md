# After ten times the capacity, new mail waited behind the old (L4)

**Test:** `TestPromiseOneReturnsAfterTenTimesTheCapacity`, in `internal/lab/sim`.

**How it showed.** 12 slow peers got 2,400 campaigns a second for 20 s. An item that came 15 s after the relief had a count of 4, not 8, two epochs later.

**Cause.** The overload is 200 s of work for these machines. Provers and jurors go on with it until its epochs close, four epochs later.

With [the fix for late batches](late-batches-multiplied.md), new items were listed and counted in time. But jurors refuse checkpoints while an ordinary item has waited 9 s, so every peer was `stale` for 18 s too long.
A holder slowed its reports only while its own ticks were late. After the relief they were not, so it sent thousands that had no receipts yet. They piled up at the members, and came to the jury faster than it could list them.

**Fix.** While a peer is congested, and within three epochs its budgets have been cut to an eighth or its list has been old, it has a window (`reporter/window.go`): 512 reports for each second between batches, and as many more as have lately been saved.
Beyond that it sends at its slowest pace. Jurors refuse checkpoints just as before.

**What failed.** [Putting off small recounts](a-burst-was-accepted-and-never-listed.md) alone left 9 s. Slowing only reports that were two epochs old changed nothing, as the pile was made before that.
A window for every congested peer made 1,954 items late in `TestABurstOfCampaignsIsPushedBack`, and one that widened with receipts still left reports unsaved there. So it waits for a sign of overload. An old list alone can come too late for that.

**Cost.** The backlog is beyond the hardware, and most of it was lost before too. But more of it now expires at its holders, unsaved, and peers are current meanwhile.

**Found by** a review of `2365766`.
