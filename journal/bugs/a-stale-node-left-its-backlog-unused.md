# A stale node dropped the digests of a burst (C403)

**Found by** a model that had not written the code.

**How it showed.** Of 25,000 Pyzor checks at a node that was cut off, 5,278 were dropped, and none went to the backlog.

**Cause.** A stale verdict's sighting had only the queue in memory.

**Fix.** It is sorted as any other, so beyond what the peer takes it goes to the backlog, if the node is sure of its clock.

**Cost.** None.

**Test.** `inlet.TestAStaleNodeKeepsABurstInItsBacklog`.
