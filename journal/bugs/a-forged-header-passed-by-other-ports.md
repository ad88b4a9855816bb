# A forged header passed by `sendmail` or a second port (U11)

**Found by** a model that read the journal for faults that the known issues lacked, and tried them.

**How it showed.** With the milter stopped, a message's own `X-Tallyfold` was delivered, unless it came by port 25.

**Cause.** The guide gave the rule that removes it to that port alone, so that a content filter could hand mail back with its header.

**Fix.** The rule is in `header_checks`. The milter gives a filter's mail its header back, and the guide exempts the way back from the rule.

**Test.** `TestNoWayInPassesAForgedHeaderWhileTheMilterIsDown`, which takes its settings from the guide. In `TestAContentFilterLeavesTheFirstHeader`, the way back that has no milters now has the guide's `no_header_body_checks`.

**Cost.** A site must take the new settings.

That made `postsuper -r` [strip the mark](requeued-mail-lost-its-mark.md).

**The finder's script still fails,** and must: it has the former guide's settings written into it, and stops the milter. None of our programs then sees the message. The test above plays the same case with today's guide.
