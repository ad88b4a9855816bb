# Two answers came a moment too soon

Each failed one run of CI, on code that had passed the run before.

**A new authority had no voice** (`TestClearingsOutlastRostersKeysAndTheLossOfEveryDisk`). A node acknowledged a roster, but told its book of clearings only in the next tick, which an idle node now takes later. It now does so first.

**A wiped node could not prove a listing** (`TestExportedFilesAreVerifiedOffline`). We guessed that the summaries were still on their way, and had the API wait (`fe53addd`). That was wrong, and is removed: ten runs side by side failed five to seven times.
The head had no parent. It came as the wiped node started, just after an epoch of 8 s began, so we take that node for its proposer. Witnesses insisted only on a parent that they had held for 8 s, and none that old was of the epoch before.
The first fix (`e5818cad`) refused a head with no parent if one had been held for 4 s. That left the same break in epochs of under 6 s, and in any epoch after a lull.
Witnesses now refuse it if they hold any parent. The wait was there so that a liar could not sink a head by showing voters a parent which its proposer lacks. But that needs a proposer with no parent at all, and voters offer the latest head at once, so it costs one turn after an outage.

The tests are `TestAVersionsSignersAreHeardBeforeTheNextTick` and `TestNoWitnessThatHoldsAParentVotesForABreak`. Each fails without its fix.
