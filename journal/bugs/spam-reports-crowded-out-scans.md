# A filter's spam reports took all the scan port's places (C401)

**Found by** a model that had not written the code.

**How it showed.** With the node stopped and 40 messages a second, 1,202 of 1,800 scans had no answer in 6 s, and 298 were never looked at.

**Cause.** Each report tried for 30 s inside its handler, though its client had gone.

**Fix.** Reports and withdrawals go on apart from their connections, 4,096 at most. Only a hundred clients wait for the end, and the others get a 503 after 0.25 s.

**Cost.** Beyond a hundred at once, a report may be taken though its client was told to send it again.

**Test.** `scan.TestReportsThatWaitForTheNodeLeaveRoomForScans`.
