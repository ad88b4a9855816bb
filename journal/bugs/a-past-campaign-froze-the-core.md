# A past campaign froze the core

**Fixed.** **Found by** a model that had not written the code, as a lead on real processes. We reproduced it in a test of the prover.

**How it showed.** Three fingerprints had come to each of 14 relays in up to 1,300 epochs. After a restart `/v1/status` hung for up to 5 s, and after a roster version for 10 s.

**Cause.** A sweep made a plan for each epoch that seemed to have more holders than the last plan had found, and each plan went through all the rows of its window. That was every epoch, if the plans were skipped as doubtful, a holder had two ids or was in no proof, or the stamps were of one source. One tick then took epochs times rows.

**Fix.** A closed epoch's plan stands for the earlier ones, until their window reaches a row that it had not. If it made a proof, that row must be of another holder. A plan that lacked only a fresh report sends the search to the newest epoch with one.

| 9 holders, 1,300 epochs, stamps of one source; one run each, on crowded cores | the sweep's tick |
|---|--:|
| before | 11.6 s |
| after | 0.024 s |

**Rejected on paper.** A budget of rows for each tick ends the freeze, but spends the same seconds on each such item at every sweep.

**What remains.** If the window is shorter than the campaign, and its reports make no proof at all, each epoch's window is still gone through. That is the window's epochs times the rows. The default window is as long as a proof can be late.

**Test.** `prover.TestAPastCampaignIsNotGoneThroughForEachOfItsEpochs`.
