# A lapsed entry ended a new one's lease (Y80)

**Found by** a model that checked a record against the core's promises, and had not written the code.

**How it showed.** A further copy listed a lapsed item again. A member that restarted then said `popular` after 2 s, where the rest waited for 7.9, and a follower denied the item after that.

**Cause.** An entry skips [the lease](../the-lease.md) if its item has a shown one that does not expire next. Nothing expires until a starting node has an epoch, so the lapsed entry in its log passed for such a one.

**Fix.** That test also goes by the epoch of the latest update with entries. At first it also held a higher count of the same epoch, and the promise check caught a follower that showed 4 for 12 (`clearings_rollback`). Such a count prolongs nothing, so it never waits.

**Tests.** `TestARestartDoesNotEndTheLeaseOfAnItemThatIsListedAgain`, `TestAHigherCountThatProlongsNothingIsNotHeld`.

**Cost.** None.
