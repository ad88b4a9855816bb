# A relay that had returned was in the tally, but its saved claims listed nothing (Y44)

**Found by** a model that checked a record against the core's promises, and had not written the code.

**How it showed.** Three of seven saved a claim. One left, and joined again with its key. Over 13 epochs after the claims a fourth relay saved a copy. The tally was 4, and the item was never listed.

**Cause.** Old claims under a key that has left are in no proof, since the key may be anyone's. That test did not ask whether the key was back.

**Fix.** It does. The key is then a member's, for which the bar allows, and a proof names a relay under only one of its ids.

**Test.** `TestTheOldClaimsOfAKeyThatIsBackListAgain` (internal/rules).

**Cost.** Jurors accept proofs that they refused before, so this is part of protocol 7.
