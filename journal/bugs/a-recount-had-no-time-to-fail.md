# In a short epoch, a recount had no time to fail (N111)

**How it showed.** In `TestNetworkOutlivesItsFounders`, on a full machine, two items of some 2,400 still had the count 4 an epoch after they reached seven holders. Epochs were 6 s, and the roster had just changed.
Promise 1 allows two epochs, but the test asks after one.

**Cause.** Nothing was lost. In virtual time, with 20 items a second and up to five leavers, the slowest count took 3.7 to 5.1 s. With a lead that failed as it proposed, it took 5.8 s.
The member's wait, two fifths of an epoch, shrinks with the epoch. The jury's do not. We could not tell from the logs which step was late in that run.

**Fix.** The first recount goes 2 s before half an epoch has passed, if that is sooner, but not before a burst's batches can have come. That is 1.5 s for 2.4 with 6 s epochs, and as before from 20 s on.

**Test.** `TestARecountHasTimeToFailOnceWithinAnEpoch`.

**Reproduced since.** In 100 virtual runs with five random leavers, a new key and 30 campaigns each, 5 had a count that took 6.0 to 6.2 s. The slow ones were mostly mailed at 0.50 to 0.60 of the last epoch, as in the failure:
their recounts reach the old jury just as its leavers go. With the fix the slowest of the same runs took 5.2 s.
