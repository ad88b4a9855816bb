# Renewals fed on themselves (L130 d)

**How it showed.** With a window, a burst of 30 s left twelve nodes 100% busy and often stale, 49 epochs later.

**Cause.** A holder renewed every unsaved report whatever the pace, and again when that renewal expired. One that had been stale renewed its saved reports too. Partners also fetched all late reports, outside the pace.

**Fix.** Late reports wait in [the arrears](../one-queue-for-confirmed-mail.md). Renewals keep the pace, and follow the receipts of earlier ones. A saved report is never renewed, since its committee now proves it however late.

**Tests.** `TestRenewalsWaitForReceipts` (`internal/lab/ambush`), and the case with a window of `TestAllThatIsConfirmedOfABurstBeyondTheHardwareIsListed`.

**Cost.** A long backlog takes a few rounds of receipts to reach the pace.

**Found by** a model that overloaded small networks, and had not written the code.
