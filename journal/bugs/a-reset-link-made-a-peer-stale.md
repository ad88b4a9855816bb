# A reset link made a peer stale (L30)

**How it showed.** `tallylab trace silent --nodes 130 --epochs 4 | tallylab sim -` breaks `stale`: two peers are stale for over 5 s of a minute, with no excuse. One that was traced had 35 live neighbours of 68. No answer was wrong.

**Cause.** A peer must hear half of its neighbours. Where silent liars and peers that are down leave it none to spare, one link that is reset takes it under half, and that seed's weather resets a link at one frame in a thousand.
A neighbour whose link closes stops being heard at once, though a silent one is heard for 4.5 s. And when the link is back the peer has gaps, as after any cut, until it has compared with its neighbours.

Twelve peers show it, of whom four are silent and one is down. A reset costs 0.45 s of "most neighbours are silent", and then 1.0 s of "the list has gaps". Six of the seven are stale for 5 to 11 s of a minute, so listings also miss their unbroken epoch.
With the resets taken out of the same run, nothing is violated.

**Why promise 4 does not excuse it.** For the 0.45 s the peer does lack most of its neighbours, and may say so. But the promise allows it 5 s to notice, and for two thirds of the time it has half of them again.

**It is not new.** At `2365766` the twelve peers are stale in the same way, for 6.4% of their time against 8.4%. That checker excused them, as it took five of twelve for too many out of play.
The 130 peers pass there, with the same kind of spells but less time in them: 0.08% of their time without an excuse, against 0.21%. That is one run each, and the difference was not traced.

**Fix.** A neighbour that was heard and level when its link closed still counts, for as long as it would have if the link had fallen silent: until 3 s after its last heartbeat, or after its oldest announcement that is not yet fetched.
That keeps a peer current, but ends no gaps. Once more than an eighth of the links, and more than two, have closed together, none of them counts.

**What was not taken.** Counting every closed link for its whole 4.5 s would have lengthened the time in which a peer that is cut off denies a listed item (P11).

**Tests.** `TestLinksThatAreResetKeepNoPeerStaleForLong`, and `TestAClosedLinkCountsNoLongerThanASilentOne` for the bound.

**Cost.** A peer that hears barely half of its neighbours, and loses a few of them for good, says so up to 3 s later. That is as after a silent cut.

**Found by** a tester, in the simulator.
