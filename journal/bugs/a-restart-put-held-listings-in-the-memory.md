# A restart put held listings in the memory (Y61)

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** A member restarted during [the lease](../the-lease.md). Its `export` then had an item that a cut-off follower still denied.

**Cause.** At a start the memory notes the whole list, and that included held entries.

**Fix.** It is given only shown ones. A node shows those whose lease is over as soon as it has read its log.

A note that was fetched with a head's summary did not wait either. Lookups hid it by its date, and so also hid the item's earlier listing, as the promise check showed (`slow_anyhow`, seed 3090301). A fetch now leaves out the notes of held entries, and lookups need no rule.

**Tests.** `TestARestartBringsNoHeldEntryIntoTheMemory`, `TestAFetchBringsNoHeldEntryIntoTheMemory`.

**Cost.** None.
