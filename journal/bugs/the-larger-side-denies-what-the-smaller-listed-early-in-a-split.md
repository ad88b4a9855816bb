# The larger side of a split denies what the smaller listed just after it (A28)

**Fixed** by [the lease](../the-lease.md): the smaller side makes no head, so it shows nothing. Test: `ambush.TestTheLargerSideDeniesNothingThatTheSmallerListedEarlyInASplit`.

**How it showed.** 30 of 72 peers, with most of the epoch's jury, were cut off silently and listed an item at once. They were stale 4.5 s later. From the next epoch the other 42 were current, and denied it.

**Cause.** A cut takes 4.5 s to notice, and one epoch's jury need share nobody with the next.

**Why we had thought that there was no fix.** Take a second run, in which the smaller side crashes at the instant of the cut, before it gets the mail. The larger side has the same disks and gets the same messages in both, so it answers alike.
If it is 62% of the network, promise 4 has it current in the second run, so it says `not_popular` in both. No rule changes that answer. One can only keep the smaller side from giving its own, which is true.

**Tried:** just that. A peer showed an entry only once it had a checkpoint timed some seconds later, which a side that has noticed the cut does not make. With 2 s the test failed as before. With 5 s it passed, since nobody listed the item.
But then every node says `not_popular` of every listing for that long. In `churn` on 40 simulated peers, `flag_s` went from 1.2 to 6.3 s at the median, and from 3.5 to 10.6 s at worst, and no answer became right.
That trial also broke `listed` in 26 of 892 cases, by no longer showing an entry, which was not traced. It was not kept.

It takes a smaller side that has most of a jury, and a larger that has most of a later one connected: in a network of 1,000, a smaller side of about 42 to 47%.

**Found by** a review of the fix for [A27](both-halves-of-a-split-denied-each-others-listings.md).
