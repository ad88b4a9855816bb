# A lapsed entry ended a new one's lease (Y80)

**Found by** a model that checked a record against the core's promises, and had not written the code.

**How it showed.** A further copy listed a lapsed item again. A member that restarted then said `popular` after 2 s, where the rest waited for 7.9, and a follower denied the item after that.

**Cause.** An entry skips [the lease](../the-lease.md) if its item has a shown one that does not expire next. Nothing expires until a starting node has an epoch, so the lapsed entry in its log passed for such a one.

**Fix.** That test also goes by the epoch of the latest update with entries.

**Test.** `TestARestartDoesNotEndTheLeaseOfAnItemThatIsListedAgain`.

**Cost.** None.
