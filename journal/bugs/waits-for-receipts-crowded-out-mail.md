# In a cut, waits for receipts crowded out the milter's mail (D54)

**Fixed.**

**How it showed.** A client posted 200 observations a second with `wait=saved` to a node that was cut off. After 20 s the node answered 429 to all but lookups, and 18 of the milter's 58 messages were never counted.

**Cause.** With no receipts each such call waits 30 s, and they took all 4,096 places for calls.

**Fix.** A call begins to wait for receipts only while a quarter of the places is free. Otherwise it is answered once its observations are on disk, with their states.

**Test.** `TestWaitsForReceiptsLeaveRoomForMail`.

**Cost.** Beyond 3,072 calls at once, `wait=saved` says `pending` without having waited.

**Found by** a tester, on real processes.
