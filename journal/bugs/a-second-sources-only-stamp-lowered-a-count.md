# The only stamp of a second source lowered a count (P62)

**Test:** `TestTheOnlyStampOfASecondSourceLowersNoCount`, in `internal/lab/ambush`.

**How it showed.** Proofs were cut to 17 reports. Twenty items with 60 holders had a mean count of 52 where two sources had stamped alike, and of 38 where the second had stamped for one holder.
With the default sizes, an item with 200,000 holders would get under 800 half of the time (arithmetic).

**Cause.** A full proof's count rests on its highest ticket, and the second source's stamp is in it whatever its ticket. The protocol said so, but the promises and the known issues did not.

**Found by** reading the protocol beside promise 1.
