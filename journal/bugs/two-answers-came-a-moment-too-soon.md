# Two answers came a moment too soon

Each failed one run of CI, on code that had passed the run before.

**A new authority had no voice** (`TestClearingsOutlastRostersKeysAndTheLossOfEveryDisk`). A node acknowledged a roster, but told its book of clearings only in the next tick, which an idle node now takes later. It now does so first.

**A wiped node could not prove a listing** (`TestExportedFilesAreVerifiedOffline`). We guessed that the summaries were still on their way, and had the API wait (`fe53addd`). That was wrong, and is removed: ten runs side by side failed five to seven times.
The head had no parent. It came as the wiped node started, just after an epoch of 8 s began, so we take that node for its proposer. Witnesses insisted only on a parent that they had held for 8 s, and none that old was of the epoch before.
They now refuse a head with no parent if they have held one for 4 s. Epochs of under about 6 s can still have such a break, which costs a node that was away its certificates, and no listing.
