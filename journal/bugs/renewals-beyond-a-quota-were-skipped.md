# Renewals beyond a quota were skipped for good (W6, H13, G4)

**How it showed.** A relay took 500 fingerprints a second through a cut of ten epochs. Of 40 items that its copies completed, 13 were never listed, though each tally was 4.

**Cause.** It renewed every unsaved report in each third epoch, even while it was cut off. Those renewals filled the epoch's quota, and it then passed further reports by, and never came back to them.

**Fix.** A holder renews only while it is connected. What has no room waits.

**Test.** `TestAllOfALargeRelaysMailFromALongCutCounts` (`internal/lab/ambush`), which also left 13 of 40 unlisted.

**Cost.** A peer that hears under half of its neighbours sends its late mail only once it hears more.

**Found by** three models that tested storage, a record of requests and the default settings. None had written the code.
