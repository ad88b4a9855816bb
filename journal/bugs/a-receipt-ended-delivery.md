# A receipt from liars ended a report's delivery (V301 = U240 = K343)

**Fixed.** **Found by** a model that had not written the code, which restored a test that had been deleted.

Among 130 peers, 25 liars were on every path from two of five holders to an item's home and twin, and gave those two receipts. After eight epochs the item was unlisted, and peers said `not_popular`. The same scene had passed before streams.

**Cause.** A receipt ended all Asks, and streams take a detour only round silent peers. The slice could not show it, since it drew an item again if that had no honest path.

**Fix.** A holder [resends](../resends.md) each saved report by other ways. The slice audits every item that it draws.

**Cost.** That entry has it.

**Tests.** `TestAStrandedHolderFindsANewDetour`, `TestHoldersWithLiarsOnEveryPathAndTheirReceiptsAreCounted` and `TestStrandedHoldersAreCountedThoughTheyRestartOnceTheyHaveReceipts`.
