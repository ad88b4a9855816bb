# A lying authority filled the others' memory (R9)

Tests: `service.TestALiarsStateCostsLittleMemory`, `change.TestALiarsBundleCostsLittleMemory`, `TestTheFullestBallotIsCounted`.

**How it showed.** A state of 11 MB, all `{},`, took 1.8 GB to hear. A proposed bundle, and the votes of a certificate, could do the same.

**Cause.** Lists were decoded before their limits were looked at.

**Fix.** A ballot's lists, and a bundle's, are counted before they are decoded, even if a name is repeated. A certificate's votes are limited in bytes.
A bundle must have its one encoding, so that a leader cannot have the others store padding. A ballot is at most 5 MiB, not 8, and a record 4 MB, not 129.

**What remains.** A liar of four can still have 73 MB read in each poll, which the test holds to six times that in memory. The limit grows with the number of authorities, and so does the number of liars.

**Cost.** Each ballot is scanned three times, not once.
