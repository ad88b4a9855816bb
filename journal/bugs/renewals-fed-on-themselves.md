# Renewals fed on themselves (L130 d)

**How it showed.** With a window, a burst of 30 s left twelve nodes 100% busy and often stale, 49 epochs later.

**Cause.** A holder renewed every unsaved report whatever the pace, and again when that renewal expired. One that had been stale renewed its saved reports too. Partners also fetched all late reports, outside the pace.

**Fix.** Late reports wait in [the arrears](../one-queue-for-confirmed-mail.md). Renewals keep the pace, and follow the receipts of earlier ones. A saved report is never renewed, since its committee now proves it however late.

**Tests.** `TestRenewalsWaitForReceipts` (`internal/lab/ambush`), and `TestANetworkWithAWindowComesToRestAfterABurst` (`internal/lab/sim`).

**On real processes this is not shown to be mended.** The burst's 300,000 deliveries now wait at the relays, and take until about 225 s of the script's 260. In four runs of different builds it failed once, passed twice, and once could not tell.
In two longer runs, on cores that other work slowed, the network was still full and often stale at 340 and 420 s. No run lost a confirmed item whose epochs had closed. Keepers then also page through much that they have: resting them cut those bytes sevenfold, gained nothing that we could measure, and was not kept.

**Cost.** A long backlog takes a few rounds of receipts to reach the pace.

**Found by** a model that overloaded small networks, and had not written the code.
