# In a network of odd size, a minority and one empty disk vouched for each other (P37, P42)

Test: `ambush.TestAMinorityOfAnOddNetworkDoesNotVouchForAnOldDisk`.

**How it showed.** Three of seven were cut off. The other four listed a campaign and crashed, and one came back with an empty disk. All four that ran said `not_popular`.

**Cause.** [A doubt ends](old-disks-denied-listed-items.md) on the word of half of the neighbours. Where all are neighbours, and the size is odd, that is a majority only with the peer itself.

**Fix.** Exactly half count only while most of the network is sure, as any half must in a sparse network.

**Cost.** A node that restarts while just under half of an odd network are away doubts its list until one returns, or for four epochs. With three members, that is while one is away.
So do followers; and if it was down for some seconds, so do all the members, since they had no majority meanwhile.
That breaks promise 4's 10 s in networks of three, five or seven (P42: `TestAPeerThatRestartsWhileTwoOfFiveAreAwayIsSoonSure`, expected to fail).
No rule avoids both: with an old disk the node has the same disk and gets the same messages as after a longer stop.

**Found by** a tester, on real processes; the cost by two testers of the fix.
