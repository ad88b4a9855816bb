# The lease left no time for two rounds of probes (Y93)

**Found by** the promise check, in its scene `twin_down` with seed 3090301.

**How it showed.** With epochs of 10 s, an item's home and twin were cut off just after they had saved its first reports. It was shown a moment after promise 1's deadline, in two runs of two.

**Cause.** A holder took saved reports to a fallback only when a member had been down in two rounds. The listing then took up to 15.9 s, and [the lease](../the-lease.md) added 6.

**Fix.** With epochs under 14 s one round is enough, unless the holder's machine is full. In virtual time the slowest of ten phases went from 22.2 to 15.9 s.

**Limit.** A silent cut takes 4.5 s to notice, and so does the lease to end. Epochs under about 8 s are too short for this fault.

**Test.** `TestAnItemWhoseKeepersAreCutOffIsShownWithinTwoShortEpochs`.

**Cost.** With such epochs, a member's short outage sends more reports to fallbacks.
