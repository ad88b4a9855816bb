# After a pause or a cut, empty disks vouched that nothing was cleared (C3)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** A member was paused while a message was cleared. It woke beside two members with empty disks, and scored the message.

**Cause.** Only a start asked whether the neighbours were whole.

**Fix.** Every catching up does. The whole nodes, itself included, must be a majority, so that they meet the majority that confirmed a plea.

**What remains.** The wait still ends when the list's doubt does, after four epochs. If every disk with a plea is away for longer, the others score that message until one returns.

**Tests.** `TestEmptyDisksVouchForNothingAfterACut`.

**Cost.** It takes a majority where it took over a third, so more nodes wait after an outage in which disks were lost.

**Expected to fail,** for what remains: `TestEmptyDisksVouchForNothingHoweverLongTheRestAreAway`.
