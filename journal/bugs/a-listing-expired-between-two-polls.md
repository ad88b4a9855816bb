# A listing that expired between two polls was denied (D61)

**How it showed.** In tests. An entry that a node fetched in the last second of its life was neither listed nor remembered for the rest of that second. If it came with over 8,192 others, it was never remembered.

**Cause.** The store of past listings reads the list's changes once a second. If there are too many it reads the whole list, which by then lacked the entry. And it already counted that epoch as seen.

**Fix.** The first lookup after an expiry reads the changes itself. An epoch counts as seen only once the store has all that the list has, so what expires before that is a gap, and is fetched.

**Cost.** The changes are read ten times a second, and a lookup takes one more lock.

**Tests.** `TestAListingThatExpiresBetweenTwoPollsIsRemembered` and `TestAListingThatExpiresUnseenInABurstIsFetched`, in `internal/node/remember`.

**On the way.** A stale node then held 13 MiB more of a full list's changes, and failed `TestANodeOfTheLargestNetworkHoldsAFullList`. Beyond 65,536 they are now noted at once, as they are after an epoch; one that is withdrawn later may then be remembered.

**Found by** a review of the fix for [P28](a-doubt-ended-before-the-gaps-were-shown.md).
