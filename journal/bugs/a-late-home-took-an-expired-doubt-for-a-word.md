# A home that came back late from backups gave a tally of 0 (T12)

**Test:** `TestAHomeFromBackupsTakesNoWordOfPeersWhoseDoubtHasOnlyJustExpired`, in `internal/lab/ambush`.

**How it showed.** As in [P24](a-home-from-backups-gave-a-low-tally.md), all came back from backups but for a holder and one signer. The home's other members started an epoch after the rest.
In the last epoch in which the tally could be asked for, it was 0, and not stale.

**Cause.** A peer whose doubt has expired says that it has caught up. That is true of the list, but a tally can be asked for an epoch longer. The peer itself allowed for that, and those who took its word did not.

**Fix.** In that epoch its Inventories say that it has caught up only lately. That ends a neighbour's doubt of the list as before. But the neighbour's member goes on awaiting the absent, as if its own doubt had expired.

**Not taken.** To say nothing for one more epoch needs no new word, but leaves every late starter `stale` for that epoch too.

**Cost.** A third value of one byte in an Inventory, which an older node reads as "not caught up".

**Found by** a tester, on real processes.
