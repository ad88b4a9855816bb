# One slow member kept a returning peer from the rosters for five minutes (R23)

**How it showed.** A peer that was nobody's neighbour asked a member for the chain, and got a byte a second. It asked nobody else
until five minutes had passed. With a third lying, that befell one in three such peers, and followers that had been off for long.

**Cause.** It asked one at a time, and gave each as long as the largest roster takes.

**Fix.** It asks another every ten seconds in any case. Three at once get the five minutes, and any further one gets ten seconds.

**Test.** `TestASlowMemberKeepsNobodyFromTheRosters` (internal/node).

**Cost.** A chain that takes over ten seconds to come is fetched from up to three members at once.

**Found by** a developer who was mending or attacking the code beside it.
