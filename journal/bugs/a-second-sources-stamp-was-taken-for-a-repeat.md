# A change of source lost saved stamps of the new one (T24)

**Tests:** `TestAStampCountsThoughItRepeatsOneOfASourceThatRetires`, in `internal/lab/ambush`, and `TestAStampIsNotSavedByOneOfASourceThatRetires`, in `internal/node/api`.

**How it showed.** Nothing failed. In the epoch before a source was retired, two relays got a campaign under its key and then under the new one, and were told `saved` each time.
Two more got it in the next epoch. The tally had only those two, and the item was never listed.

**Cause.** A holder took any second stamp of an item and epoch for a repeat, and did not log it. The first stopped counting with its source.

**Fix.** A stamp from another source is logged as a spare, and filed under a later version that refuses the first (`Reporter.Spare`). Before a version that retires a source, holders file under it an epoch early, as they do drawn claims.
`?wait=saved` waits for that receipt, which a peer that leaves with the source never gets. A retired source's report is no longer shown for an epoch in which it does not count.

**Cost.** A stamp from a second source is logged, and charged to the node's rate. In the last epoch before a source is retired, every report is sent twice.
A spare is on its holder's disk alone until the holder has the version, which is three epochs early unless it spreads late.

The old committees can need a spare too: that is [T33](the-old-committees-proved-with-reports-that-their-jury-refused.md).

**Found by** a tester, on real processes.
