# Mended wipes made tallies stale at each version (H305)

**Fixed.** **Found by** a model that had not written the code, in a record of clients' requests.

Four of seven members lost `data/`, one at a time, and were refilled. From then on each roster version made every tally stale for about two epochs.

**Cause.** A member that has lost an earlier version's reports signs no count until it has inherited. `hasLost` judged that by the statement's `Lost`, which never falls.

**Fix.** It reads the era of each version that has yet to be inherited, and those do fall. That cost nothing.

**Test.** `TestMendedLossesCostALaterVersionNoTally`.
