# A request that spanned a pause was refused for a slow disk (D75)

**How it showed.** Twice, an observation that was in progress when its node was stopped for 30 s got 429, "the disk is not keeping up". The disk was sound.

**Cause.** The 30 s for which a call waits for its sync ran through the pause, and were over before the sync could end.

**Fix.** That wait is counted in turns of a second, as the API's other patience is, so a pause uses up only one. The wait for receipts still ends by the clock, with `pending`.

**Test.** `TestAPauseIsNotTakenForASlowDisk`, in `internal/node/api`, which stops a real process.

**Cost.** The test sleeps for 30 s.

**Found by** the promise check.
