# A stale node dropped the digests of a burst (C403, C405)

**Found by** a model that had not written the code.

**How it showed.** Of 25,000 Pyzor checks at a node that was cut off, 5,278 were dropped, and none went to the backlog. At a member that waited to return, each check took 4 s and gave 503, and its digest was dropped (C405).

**Cause.** A stale verdict's sighting had only the queue in memory, and only a refusal for overload led to the backlog.

**Fix.** It is sorted as any other, so beyond what the peer takes it goes to the backlog, if the node is sure of its clock. So does one that a current node refuses for want of a place on the roster.

**Cost.** None.

**Test.** `inlet.TestAStaleNodeKeepsABurstInItsBacklog`, `inlet.TestAMemberThatWaitsToReturnAnswersChecksAndKeepsThem`.
