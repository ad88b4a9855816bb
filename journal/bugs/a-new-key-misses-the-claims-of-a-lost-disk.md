# A new key missed the claims of a lost disk (U261, O301, H400, H401, O410, O412)

**Fixed, up to 4,096 members.** **Found by** a model that had not written the code, with the window check's `rosters departures` and seed 442. Another found the same after an import (O301).

**How it showed.** A member was wiped in epoch 14, and changed its key in epoch 38. From 13 epochs later, 46 campaigns that needed its earlier claims were not listed by a further copy. Those claims were still in every tally.

**Cause.** The claims of a replaced key soon list nothing, since anybody may hold that key. So a peer signs its own rows anew. A wiped peer gets back only what it keeps or carries for others, and those rows are not marked as its own.

**Fix.** A peer that has lost its disk, or imported it, signs anew every row that its old key signed. Alone, that listed 3 of 12 campaigns among 42 members, since other committees had the rest. So after its key is replaced it also visits every former member, and each serves it the rows in its name.

**Two gaps in that fix** were found by a model that had not written it. A new folder with a new key took itself for a first run, and not for a loss, though that is how a dead machine is replaced: 0 of 10 campaigns were listed (H400). And a further version ended the visits (H401). A first run in a seat that has had another key is now a loss, and the twelve epochs run from the change of key.

**Cost.** We had first rejected this, because a thief of the key can plant such rows. That stands: after a loss, what a thief plants until twelve epochs into that version counts for the window, as that one seat's (U262). A victim should leave, and join with a new key. [A simpler rule](../rules-of-their-own-time.md#what-lost-claims-belong-to-the-seat) would have given every thief that power.

**Still open,** as a further model found on real processes: only the last replaced key is reclaimed (O410), and the twelve epochs run from when the version was due, however late it comes (O412). Each has a marked test. That makes four gaps in one mechanism, which [claims that belong to the seat](../rules-of-their-own-time.md#what-lost-claims-belong-to-the-seat) would not have.

**What else remains,** by reading. Other committees' rows do not come back beyond 4,096 members, where nobody visits. Nor do they if the member is away for those twelve epochs, or after an import with no loss (K310).

**Tests.** `TestAClaimListsAfterItsHolderHasLostItsDiskAndChangedItsKey`, `TestWhichUnmarkedClaimsAreSignedAnew` and `TestClaimsInEveryCommitteeOutlastAWipeAndANewKey`. Without the visits, the last left 4 of 12 unlisted after an early wipe, and all 12 after a wipe as the version began.
`TestClaimsOutlastAWipeANewKeyAndALongAbsence` is expected to fail: the member is back after thirteen epochs, and none of 12 campaigns is listed. After four, `TestClaimsOutlastAWipeANewKeyAndAShortAbsence` passes.
