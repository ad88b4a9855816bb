# Pyzor said OK for digests that it never saved (C306)

**Found by** a model that had not written the code.

**How it showed.** While one client's report waited for the disk, another asked about a digest and then reported it. Of 1,000 that got `OK`, 23 had no report.

**Cause.** The inlet kept the parser's slice, which the next request overwrote. After the sync it took that request's digest for saved.

**Fix.** `Inlet.Save` copies the slice. Nothing else of a request outlives it on either port: items are strings, and the thread is copied.

**Cost.** One small allocation a report.

**Test.** `inlet.TestASaveVouchesOnlyForTheItemsThatItWasGiven`.
