# A later restart excused stale peers in the checker (L43)

**Test:** `TestALaterRestartExcusesNoStalePeer`, in `internal/lab/check`.

**How it showed.** Three of 34 honest peers had silent liars for most of their neighbours, and were stale for a whole run. The checker said that 95% had listed every item.

**Cause.** A stale list counts while its peer may be in doubt after an outage, and a peer may doubt if a neighbour does. The checker gave it that doubt for the whole
stretch in which its neighbours were of no help, even before that neighbour had restarted. Every run ends with an audit that restarts them all.

**Fix.** The doubt begins with the neighbour's. Seed 21368 with 20 links, which had seemed mended, fails again: that is [N51](liars-surround-a-few-of-a-sparse-network.md).

**Another excuse went too.** An honest member could sign too low a count if liars held its committee and every honest member had been wiped. That is P5, and now a violation.
Three excuses are left, each for a known issue with a marked test of its own: a report whose honest keepers are all out of reach (P16, S1), an overload that the trace declares (P12), and liars who count as holders (P8).
Without them most runs with liars or faults would fail for those reasons, and show nothing else.

**Cost.** None.

**Found by** a test that was meant to fail, and passed.
