# A restart put held listings in the memory (Y61)

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** A member restarted during [the lease](../the-lease.md). Its `export` then had an item that a cut-off follower still denied.

**Cause.** At a start the memory notes the whole list, and that included held entries.

**Fix.** It is given only shown ones. A node shows those whose lease is over as soon as it has read its log.

**What is left.** A note that is fetched with a head's summary does not wait. Lookups hide it, but `/memory` and `export` do not.

**Tests.** `TestARestartBringsNoHeldEntryIntoTheMemory`.

**Cost.** None.
