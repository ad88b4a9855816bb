# A second copy kept a stamped campaign off the list (H7)

**Fixed.**

**Found by** a model that checked a record of clients' requests against the promises, and had not written the code.

**How it showed.** Seven members, two gateways, and no fault. Relay 0 got a message through one gateway. Three epochs later all seven got it through the other. The tally said 7, and the lookup `not_popular`.

**Cause.** A proof needs one fresh report, and stamps of two sources, with one report from each holder. The prover took the first fresh holder for the fresh report, and tried no other. Here that holder's old stamp was the only one of its source.

**Fix.** The prover tries further fresh holders. Enough sources take at most as many holders as there are sources, so one more try than that is enough, and liars cannot make the search long.

**Test.** `TestAHolderWhoseOldStampIsNeededLeavesTheLeadToAnother` (internal/core/prover).

**Cost.** One copy of an item's holders for each try.
