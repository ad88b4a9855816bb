# A lying authority filled the others' memory (R9)

Tests: `service.TestALiarsStateCostsLittleMemory`, `change.TestALiarsBundleCostsLittleMemory`, `TestTheFullestBallotIsCounted`.

**How it showed.** A state of 11 MB, all `{},`, took 1.8 GB to hear. A proposed bundle, and the votes of a certificate, could do the same.

**Cause.** Lists were decoded before their limits were looked at.

**Fix.** A ballot's lists, and a bundle's, are counted before they are decoded, even if a name is repeated. A certificate's votes are limited in bytes.
A bundle must have its one encoding, so that a leader cannot have the others store padding. A ballot is at most 5 MiB, not 8, and a record 4 MB, not 129.

Two more of the kind were found by reading, and reproduced. Whoever was once a quorum could send seals and versions without end, to an authority or a peer; a chain now has at most 4 MiB of seals,
and eight versions (`service.TestAFormerQuorumCannotSendAChainWithoutEnd`). And every key that a liar had ever given up stayed in memory; it now goes after 64 to 128 versions (`registry.TestOldKeysAreForgotten`). Its record stays on the disk.

**What remains.** A liar of four can still have 73 MB read in each poll, which the test holds to six times that in memory. The limit grows with the number of authorities, and so does the number of liars.

**Cost.** Each ballot is scanned three times, not once.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
