# Liars gave a node heads that left a listing out (U7)

**Found by** the model that wrote [the lease](../the-lease.md), by reading.

**How it showed.** In virtual time, a third of the honest peers reach the rest only through liars. Those have both sides sign heads that leave a new update out, and give them to the small side alone. It denied the item for up to 6.8 s after the rest had shown it.

**Cause.** A witness let a head leave out whatever it had had for under 8 s, even if another head had named that, and its lease was running.

**Fix.** Such an update is now owed after 2 s. And where all are neighbours, a node denies only while it hears a quorum.

| longest denial of two runs | before | after |
|---|--:|--:|
| 34 peers, heads dated 4 s ahead | 6.2 s | none |
| 72 peers, true dates | 6.8 s | 1.7 s |
| 72 peers, heads dated 4 s ahead | 6.2 s | 4.7 s |

**What failed.** Owing it at once left 0.8 s with true dates. But a hoarded head, shown to the voters and not to the proposer, then spoils any ballot: `TestHoardsShownToSomeJurorsMakeNobodyStale` failed. Owing what one has only voted for would be easier still to abuse.

**What that left.** A head that is signed just before the update is named could be dated 4 s ahead, and is fresh for 9 s. In a sparse network a node cannot ask for a quorum of its neighbours: by arithmetic, with 38% out of play a fifth would be stale.
[The long lease](../the-long-lease.md) closes that, but for epochs under 30 s (U208). Followers of 13 to 65 members (U207) [now link to all of them](../mending-the-handover.md#a-followers-quorum-u207).

**Tests.** `TestNoHeadLeavesOutWhatAnEarlierOneNames`, `TestWhereAllAreNeighboursNobodyBehindLiarsDeniesAShownItem`, `TestHeadsThatAreDatedAheadLetNobodyDenyAShownItem`, `TestNobodyDeniesAShownItemThoughClocksAreAsFarApartAsTheyMayBe` (internal/lab/ambush), and `TestAFollowerOfFewMembersDeniesOnlyWhileItHearsAQuorum` (internal/follower).

**Expected to fail:** `TestNobodyDeniesAShownItemBehindLiarsThoughEpochsAreShort` (U208).
