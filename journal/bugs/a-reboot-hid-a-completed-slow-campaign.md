# A reboot hid a slow campaign that had just been completed (Y82)

**Found by** a model that checked a record against the core's promises, and had not written the code.

**How it showed.** A campaign's last copies were saved just before a power cut of five epochs. After the reboot its tally was 5, and every node denied it for good: 2,000 of 2,000 items.

**Cause.** A keeper tells its prover of old reports only if it was keeping in their epoch, so that refilling a disk makes no debts. A reboot, which may be from a snapshot, erased that epoch.

**Fix.** A snapshot's last epoch is true too, so a reboot keeps it. And reports that the member itself has stored are no refill, even in a backup.

**Test.** `TestASlowCampaignThatIsCompletedAsThePowerFailsIsListed`.

**Cost.** A restored member may offer late proofs of its backup's last epochs, which jurors pass over if they were listed.
