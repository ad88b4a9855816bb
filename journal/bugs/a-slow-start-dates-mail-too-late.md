# A slow start dates mail too late (P12, L130 e; once part of U3): open

**Found by** [a run in three sites](../three-sites.md), and then by two models that had not written the code. One tried the faults that the known issues lacked, and one overloaded small networks.

**How it showed.** Among 1,000 nodes, seven items were never listed after a loss of power. Each had four holders, of which one had restarted.
With no window and epochs of 4 s, one of four holders restarted with syncs of 1 s. It confirmed its copy after 51 s, and the item was never listed. That is not shown to be what befell the 1,000.
Items also went unlisted around roster changes on a full core, which was not traced.

**Cause, by reading.** The port opens before the log is read, and a claim is dated when it is handled.

**Not tried.** Accept calls while the log is read, and date their claims by their arrival.

[A later trace](a-holder-took-its-copy-too-late.md) showed the same with stamps, among 36 nodes.

**No test.** The small case passed once under protocol 7, though no change aimed at it. [Starts are quicker](a-start-synced-each-file-in-turn.md), which may only hide it.
