# A full window missed the copy that completed a count (G3)

**Fixed.**

**Found by** a model that ran networks at the default settings, and had not written the code.

**How it showed.** Five relays filled the window with 1.26 million reports, and relay 0 used up its share. A message that relay 1 had had earlier then reached relays 2, 3 and 0 in one epoch. The tally was 4, and all nodes said `not_popular`.

**Cause.** The window had three of the reports, and the member another three. Each told the prover only of four of its own. The keeper allowed for a refused report only if it had none of the same epoch.

**Fix.** Once it has refused any report, the keeper adds the member's holders to its own.

**Test.** `TestAReportWithoutRoomStillCompletesACount` (internal/core/window).

**Cost.** With a full window, the prover also looks at items that have two or three fresh holders, since those are counted twice.
