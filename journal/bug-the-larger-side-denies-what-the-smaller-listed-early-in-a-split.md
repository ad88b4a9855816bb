# The larger side of a split denies what the smaller listed just after it (A28)

**Open; no full fix is possible.** Test: `ambush.TestTheLargerSideDeniesNothingThatTheSmallerListedEarlyInASplit`.

**How it showed.** 30 of 72 peers, with most of the epoch's jury, were cut off silently and listed an item at once. They were stale 4.5 s later. From the next epoch the other 42 were current, and denied it.

**Cause.** A cut takes 4.5 s to notice, and one epoch's jury need share nobody with the next.

**Why no fix.** The larger side sees just what it would if the others had crashed, and must then go on. Having jurors hear most neighbours anew before each vote would shorten the 4.5 s,
for a second more on every listing, but the cut can as well come between the last vote and the update's first hop.
It takes a smaller side that has most of a jury, and a larger that has most of a later one connected: in a network of 1,000, a smaller side of about 42 to 47%.

**Found by** a review of the fix for [A27](bug-both-halves-of-a-split-denied-each-others-listings.md).
