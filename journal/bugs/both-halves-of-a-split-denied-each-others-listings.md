# Both halves of a split denied each other's listings (A27)

Test: `ambush.TestNeitherHalfOfASplitDeniesWhatTheOtherLists`.

**How it showed.** 72 real nodes, none of which lied, were split into random halves. 21 on each side said `not_popular`, and were not stale, of what the other side had listed up to 29 s before.

**Cause.** Where not all peers are neighbours, about half of each side still hears half of its own. Juries are drawn anew for each epoch, so their majority changes sides.
A juror voted though it was cut off, so each side in turn certified listings and checkpoints.

**Fix.** A juror votes only while it is connected. In an even split that is about a quarter of the jury on each side. To refuse only checkpoints would not do: the smaller side could still list what the larger then denies.
What is certified before the cut can be noticed is [A28](the-larger-side-denies-what-the-smaller-listed-early-in-a-split.md).
A cut that is chosen from the roster is [A29](the-halves-of-a-chosen-split-deny-each-others-listings.md).

**Cost.** After a nearly even split both sides are stale, and nothing is listed until the heal. With 38% of 1,000 peers out, 1.3% of the live ones are not connected, and abstain (counted on the layout). That makes a stalled jury sixteen times as likely there: [2.2e-4 in an epoch](../../docs/security.md), against 1.4e-5.

**Found by** a tester, on real processes.
