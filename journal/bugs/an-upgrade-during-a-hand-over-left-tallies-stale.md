# An upgrade during a hand-over left tallies stale (O304)

**Fixed.** **Found by** a model that had not written the code, on real processes.

Most of eleven members had joined after the founding. All were upgraded from 546f15f5, two epochs into a roster version. Every tally was then stale, through a further version too, while all were ready.

**Cause.** The import made a statement with only the last version's era. So under half vouched for the version before, and nobody could inherit.

**Fix.** The import also gives up to eight earlier eras, as far as the old log's note vouches for them. A folder that 255bbc7b has already imported keeps its statement. Its members now [warn](../the-end-of-a-hand-over.md) while they cannot inherit.

**Test.** `TestAPeerVouchesForTheVersionThatIsBeingHandedOver`.
