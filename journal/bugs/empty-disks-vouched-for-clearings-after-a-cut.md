# After a pause or a cut, empty disks vouched that nothing was cleared (C3)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** A member was paused while a message was cleared. It woke beside two members with empty disks, and scored the message.

**Cause.** Only a start asked whether the neighbours were whole.

**Fix.** Every catching up does. The whole nodes, itself included, must be a majority, so that they meet the majority that confirmed a plea.

**The wait still ended** when the list's doubt did, after four epochs, however many were away. It now ends so only if at most 38% are: answers are owed while that many lie or are down. A follower cannot count who is away, so members say when they have given up, and it follows half of its hosts. What is left is [P66](empty-disks-vouched-for-each-others-clearings.md).

**Tests.** `TestEmptyDisksVouchForNothingAfterACut`, `TestEmptyDisksVouchForNothingHoweverLongTheRestAreAway`.

**Cost.** It takes a majority where it took over a third, so more nodes wait after an outage in which disks were lost. If over 38% then stay away, they wait until those return or are dropped.
