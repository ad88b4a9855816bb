# The only stamp of a second source lowered a count (P62)

**Test:** `TestTheOnlyStampOfASecondSourceLowersNoCount`, in `internal/lab/ambush`.

**How it showed.** Proofs were cut to 17 reports. Twenty items with 60 holders had a mean count of 52 where two sources had stamped alike, and of 38 where the second had stamped for one holder.
With the default sizes, an item with 200,000 holders would get under 800 half of the time (arithmetic).

**Cause.** A full proof's count rests on its highest ticket, and the second source's stamp is in it whatever its ticket. The protocol said so, but the promises and the known issues did not.

**Fix.** A proof may have one more report for each further source that it needs. Its count rests on the lowest `sample` tickets, so the odds are as they were.
Leaving the highest tickets out of a proof of the old length would have shrunk the sample by up to 85.

**Found by** reading the protocol beside promise 1.
