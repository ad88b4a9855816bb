# Under steady restarts, too many nodes were stale at once (P29)

Test: `ambush.TestPeersThatRestartInChurnSoonAfterAnOutageAreSoonSure`.

**How it showed.** `contrib/outside-check/check.py --seed 93318` killed all 70 real nodes, and 21 s later began to restart three about every 2 s. Each stayed stale for 4 to 12 s, and twelve were at once.
So 3 counts of 1,918 did not reach 95% of the nodes in time. Before the outage, and from four epochs after it, a restart took 0.7 s.

**Cause.** A fix for [P7](old-disks-denied-listed-items.md). Where not all are neighbours, no node could tell that all were back from an outage, so for four epochs none said that it had caught up.
A node that restarted meanwhile waited 3 s for such words, and then doubted its list until none of its neighbours was down.

**Fix.** Nodes work out together that all are back. Each tells its neighbours its *radius*: 0 until it has been level with each of them, and then one more than the least of theirs.
At `hops` + 2 it has all that anyone had, and says that it has caught up. That also replaces the rule that having every neighbour ends a doubt, which was the part of P7 that needed no liar.

**Run again.** In three runs of that seed, one of them with four of its faults, the restarts in `churn` took 0.6 to 2.5 s by the nodes' logs, and none doubted its list.
But all three broke `listed`, `count` and `available`, on six or eight cores of a busy machine. In the last, 1 of 702 lists in `churn` was stale, while the clients got a quarter of their usual number, and the check counts a late answer as stale.
So the check has yet to pass, and needs idle cores.

**Cost.** Inventories and Rolls carry the radius. After an outage of most of the network, a member that stays away or lies keeps every node in doubt for up to four epochs, and not only its neighbours ([N85](a-power-cut-leaves-nodes-in-doubt.md)).
The lab's checker follows: it excuses that, and no longer excuses the doubt of this bug.

**Found by** the outside check.
