# Two answers came a moment too soon

Each failed one run of CI, on code that had passed the run before.

**A new authority had no voice** (`TestClearingsOutlastRostersKeysAndTheLossOfEveryDisk`). A node acknowledged a roster, but told its book of clearings only in the next tick, which an idle node now takes later. It now does so first.

**A wiped node said that it could not prove a listing** (`TestExportedFilesAreVerifiedOffline`, under the race detector). It had been current for a fraction of a second, and had the note. We infer that the summaries were still on their way; we did not see it again.
The API now tries for three seconds before it answers 410.
