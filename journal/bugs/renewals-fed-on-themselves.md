# Renewals fed on themselves (L130 d)

**How it showed.** With a window, a burst of 30 s left twelve nodes 100% busy and often stale, 49 epochs later.

**Cause.** A holder renewed every unsaved report whatever the pace, and again when that renewal expired. One that had been stale renewed its saved reports too. Partners also fetched all late reports, outside the pace.

**Fix.** Late reports wait in [the arrears](../one-queue-for-confirmed-mail.md). Renewals keep the pace, and follow the receipts of earlier ones. A saved report is never renewed, since its committee now proves it however late.

**Tests.** `TestRenewalsWaitForReceipts` (`internal/lab/ambush`), and `TestANetworkWithAWindowComesToRestAfterABurst` (`internal/lab/sim`).

**Three more causes** showed on real processes. After a split of 40 s, 24 nodes on one core were all stale until the run ended, three minutes later, and their backlog grew.

- New mail was still taken, and passed the backlog, while the arrears had an eighth of the pace. A full node that is stale now takes nothing until it has sent what it confirmed: `TestFullMachinesSendWhatTheyHaveConfirmedBeforeTheyTakeMore`.
- Each node then took a batch of 1,000 whole, which was 50 s of work. Such a batch is now taken in parts.
- Keepers paged through shelves that differed only because mail was late: over 1 MB a node in some 8 s, and four times the batches. A partner's repeats now get an eighth of the pace. We dropped that once more for want of a clear gain on real nodes. `TestAllThatIsConfirmedOfABurstBeyondTheHardwareIsListed` then left 11,349 of 45,000 deliveries unaccepted, and none with it.

The burst of 30 s was only a long backlog. Its 300,000 deliveries wait at the relays, and one core takes about 1,400 a second. Before these three fixes, it was at rest after 300 s.

**Still open: the split on one core,** whose mail alone makes it 85% to 97% busy. The arrears were gone after 50 s, and nothing was lost. But the network was still often stale 220 s after the heal.
It seems that the pace rises while nodes refuse, and they then take all of their relays' backlog at once. On two cores, an earlier build was at rest after 50 s.

**Cost.** A long backlog takes a few rounds of receipts to reach the pace. Full machines refuse all mail for a while after an outage, and their keepers level more slowly.

**Found by** a model that overloaded small networks, and had not written the code.
