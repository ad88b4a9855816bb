# A held listing hides a past one (Y70)

**Open.** `TestAHeldListingDoesNotHideThatAnItemWasPopular` (internal/node/api) is expected to fail.

**Found by** a model that read [the lease](../the-lease.md), and had not written it. Another showed it in that test.

**How it shows.** A remembered item is listed again, by a further copy or a few claims. Until that is shown, its lookups say only `stale`, so its mail has no score. Before the lease it always had one.

**Cause.** A stale lookup searches the memory only while counting is behind.

**Fix.** None has been tried.
