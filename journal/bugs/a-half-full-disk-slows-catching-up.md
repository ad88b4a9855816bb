# A half full disk slows catching up (L303)

**Open.** **Found by** a model that had not written the code, [with real nodes](../at-255bbc7b/limits.md).

**How it shows.** With 51% of their disk budget used, nodes that had been away for 100 s signed no count for over ten minutes. Once that had befallen three of five, every tally was stale.

**Cause.** Rows that are over two epochs old are charged to the budget for floods, which a tight disk cuts to what it can keep for a window. The debt blocks the lane, and so every Level.

**A fix** could stop charging that rate for rows that are within their holder's allowance.

**Test.** `TestTalliesAreSoonCurrentAfterAnOutageWithHalfFullDisks` is expected to fail: a minute after the outage, two of five sign. With a tenth of the budget used, `TestTalliesAreSoonCurrentAfterAnOutageWithRoomyDisks` passes.
