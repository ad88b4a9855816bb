# Where not all peers are neighbours, a late home from backups gave a tally of 0 (T16)

**Test:** `TestAHomeFromBackupsTakesNoEarlyWordOfPeersThatAwaitedNobody`, in `internal/lab/ambush`.

**How it showed.** 140 nodes with 20 links came back from backups, but for one signer. Its mates started later than the rest. In the last epoch in which the tally could be asked for, it was 0, and not stale.

**Cause.** Only a peer that had awaited an absent neighbour said that it had caught up [only lately](a-late-home-took-an-expired-doubt-for-a-word.md).
Most of the home's neighbours were not the signer's. They awaited nobody, and after four epochs said plainly that they had caught up, which ended the home's doubt.

**Fix.** A peer says "lately" for the epoch in which it begins to vouch, if that is by waiting, or takes the words of those who say so (`Feed.FindGaps`).

**Cost.** A member that starts in that epoch, with a mate away, signs no tally for up to two epochs.

**Found by** a tester of the fix for T12, on real processes.
