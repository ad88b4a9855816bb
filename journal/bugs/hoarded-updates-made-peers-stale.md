# Hoarded updates made every peer stale for 40 s (A11)

**How it showed.** Lying jurors had one true entry certified 14,981 times, and let the updates out when it had expired. Every peer fetched and checked them all.

**Cause.** An expired entry is never on the list, so each update seemed to add to it. And while the jury seemed idle, voters signed any number of proposals with nothing new.

**Fix.** An expired entry adds nothing. An old update that adds nothing is offered to nobody, unless a checkpoint names it. A proposal whose entries are all certified gets no vote,
and [a rank is paced](liars-had-empty-updates-certified.md) for those that it has had votes for.

**Left.** Liars with many true items of their own can hoard one update for each, at the pace that voters allow a rank. We have played 2,048 at once, which cost under 5 s.

**Tests.** `TestHoardedUpdatesMakeNoPeerStale`, `TestHoardsShownToSomeJurorsMakeNobodyStale`, `TestMoreUpdatesThanACheckpointCanNameAreWorkedOff`.

**Cost.** A peer logs the old updates that it is sent, as a checkpoint may yet name them.

**Found by** a review of `2365766`.
