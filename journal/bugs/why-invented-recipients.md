# `why` invented a count (X316)

**Found by** a model that had not written the code.

**How it showed.** After `recipients` was raised to 50, it said that 50 had had what ten had, and further copies still scored.

**Cause.** The counts did not say under which threshold a key had become bulk.

**Fix.** They do. A higher one drops those verdicts, and counting goes on from the recipients that are kept.

**Cost.** A file of the last release does not say, so its verdicts stand.

**Test.** `onsite.TestWhatWasBulkByALowerThresholdIsCountedOn`.
