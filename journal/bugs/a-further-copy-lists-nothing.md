# A further stamped copy does not list an item again (Y41)

**Open.**

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** Three relays had a message through one gateway, and a fourth through another. It was listed, and lapsed. The fourth then had a copy through the first gateway. Lookups stayed `not_popular`, with `remembered`.

**Cause.** A proof has one report of each holder, and needs a fresh one and two sources. Here one holder must give both.

**Not tried.** Let a proof carry a fresh report that adds nothing to its count. That changes its form, and every place that takes its length for its number of holders.

**Test.** `TestAFurtherCopyProvesAnItemThoughItsHoldersOldStampIsNeeded` (internal/core/prover), expected to fail.
