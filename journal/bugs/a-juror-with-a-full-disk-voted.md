# A juror with a full disk voted, forgot, and vouched (D70)

Tests: `ambush.TestAJurorThatStoresNothingMakesNoListingThatOthersDeny`, `TestPeersWhoseDisksHaveFailedDoNotVouchForOldDisks`.

**How it showed.** Of nine real nodes, one had a full disk and four were cut off. The other four listed a campaign, with its vote as the fifth, and crashed. After the heal the first four were current, and denied it.

**Cause.** The two majorities had only a node in common that stored nothing. As a member it knew that its disk had failed, but it still voted, and still told its neighbours that it had caught up. It did what A6's liars do.

**Fix.** A juror does not vote while its disk has failed, or has held an update up for three seconds. A peer whose disk has failed never says that it has caught up.
On real processes the four now list nothing, as they are no majority.
A vote in the moments before a failure shows is as one from a node that then loses its disk: see [P7](old-disks-denied-listed-items.md).

**Cost.** Such a juror counts as down, so while most jurors' syncs take over three seconds nothing is certified. Those peers were stale already.

**Found by** a tester, on real processes.
