# Hosted liars kept a node stale before any attack

**Test:** `TestANodeThatNeedsHostedLiarsForHalfOfItsNeighboursCatchesUp`, in `internal/lab/cluster`.

**How it showed.** At e6aa80c5, one of the nodes of `hostile --nodes 600 --epochs 2 --seed 7101` never became ready.
It had its epoch after 5 s, and then said "the list has gaps" until the lab gave up.

**Wrong guess.** We suspected the recent changes to gossip. But a node gets its epoch only while its feed has no gaps.
It gives the same reason while it lacks the pleas of half of its neighbours, or has yet to ask silent ones for rosters.

**Cause.** Since d29595ab, [hosted liars](../hosted-liars.md) ran no exchange of pleas, and so answered no greeting.
A node of whose neighbours they were over half waited for ever. Liars must follow the protocol until an attack names them.

With a third of liars drawn at random, some honest node is so surrounded in 30% of networks of 600, and 31% of 1,000 (3,000 draws on one layout of each).
We did not have the roster of the run that failed, so that node's own neighbours were not counted.

**Fix.** A hosted liar runs the node's own exchange, and keeps the pleas in memory.

**Not done:** letting a node give up waiting. It could then flag mail that has been cleared, whenever its honest neighbours were slow.
And liars who are most of its neighbours can keep it stale anyway, by falling silent.

**Left.** The three causes still share one reason.
