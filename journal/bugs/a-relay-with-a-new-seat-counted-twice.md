# A relay that left and joined with a new key counted twice (O400)

**Fixed.** **Found by** a model that had not written the code, among five real nodes.

**How it showed.** A member left, and joined with a new key in the same folder. A current tally then had three holders for two relays, and a third relay's copy made ten of ten messages `popular`.

**Cause.** The node signed anew, under its new id, every claim that any of its keys had made. But two ids are one holder only if the key is the same, so both claims counted.

**Fix.** It signs anew no claim that still counts as another holder's.

**Cost.** Such a member's earlier claims are a leaver's, and list nothing from 13 epochs later (K300). A message that it gets both before and after the change still counts for two members.

**Test.** `TestARelayThatLeavesAndJoinsWithANewKeyCountsOnce`.
