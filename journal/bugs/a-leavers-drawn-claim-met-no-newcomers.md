# A drawn claim was not counted with a newcomer's (S26, and the rest of S10)

**Tests,** in `internal/lab/ambush`: `TestALeaversDrawnClaimMeetsANewcomers`, `TestADrawnClaimMeetsANewcomersThoughItsHolderNeverHadTheRoster`, `TestAClaimMeetsANewcomersAsDrawingBeginsOrEnds`
and `TestPeersThatLackARosterBanNobodyForItsNewcomersClaims`. In `internal/rules`: `TestAVersionTakesItsSuccessorsNewcomersClaims`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied, and nothing failed. A leaver and two members saved claims in the leaver's last epoch, and a newcomer in the next. None of 125 such items was listed, though their tallies had all four.
It was the same for [a holder that went down before it had the new roster](saved-report-dropped-at-roster-change.md). By default claims are drawn only above 1,024 members.

**Cause.** A drawn claim is false under the next seed, and only its holder can draw anew. So members copy their claims of the first epoch back to the old committees. A newcomer could not, as it is not on that version.

**Fix.** Where either version draws, the old one takes newcomers' claims of the new one's first epochs, [up to twelve](drawn-claims-did-not-meet-after-a-late-version.md) (`Version.newcomersKey`). A newcomer has no seat there, and sends them on detours.
Its ticket is from the new seed: it knew the old one when it chose its key, and could have [chosen its tickets](liars-chose-their-tickets.md). Every holder still has one lot under each version.
The same trial on real processes now lists 117 of 117.

**Not taken.** A leaver could draw under the new seed, and send that through a neighbour. That does nothing for a holder that is down.

**Cost.** It changes the protocol. A peer that lacks the new roster cannot judge such a claim, and drops the batch or proof that has it, until it has fetched the roster from the sender.
So a made-up claim by an id that is not yet given out earns no ban; it costs no signature check either. Stamps, and networks that do not draw, are as before.
