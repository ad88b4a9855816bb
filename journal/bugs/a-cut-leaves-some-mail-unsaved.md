# A cut leaves some mail unsaved (V310, V311)

**Open.** **Found by** a model that had not written the code, which restored two scenes that had been changed to pass under streams.

**V310.** A cut keeps a version from beginning. Four holders take a campaign on the new version's side, and lose their disks an epoch later. Three are old members, whose mates have their reports by then. The fourth is a newcomer, which has a seat only under the new version, and so has nobody to give its report to. The campaign is left with three holders.
A fix needs old members to keep reports of a holder whom their roster lacks. We did not try that. No receipt was given.

**V311.** Eight of a committee of twelve are cut off, and four of them hold a campaign whose home that is. They get no receipts until the cut heals, since a saved report must be outside its signers' committee too. Dropping that rule would have a committee that loses its disks lose its own saved mail, which is the worse bug.

**Tests.** `TestWhatAVersionTookIsShownThoughItsHoldersAreWiped` and `TestWhatAMajorityOfAHomeHoldsInACutOutlastsItsHolders`, both expected to fail.
