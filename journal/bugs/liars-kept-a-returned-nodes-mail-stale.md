# Liars or strangers kept a node that had been away stale of all unlisted mail (L33)

**How it showed.** With two liars of seven and one member down, 50 of 50 letters were `stale`, for as long as that lasted. Strangers who held three members' places for guests did the same, and so did a staggered return from an outage, for two minutes.

**Cause.** It came with the fix for [N17](crash-forgets-listings.md), which doubts each part of the hashes until a fetch has decided it. One made-up note in each part leaves all undecided while the liars and the unheard are enough witnesses together.

**Fix.** Mail is `stale` for at most 30 s from the node's return. The API goes on saying `memory_unread`, beside a status that does not depend on it.
An undecided fetch is made again within 5 s, or twenty times as long as it took, where the pause had doubled up to an hour.

**Tests.** `TestLiarsKeepUnlistedMailStaleOnlyBriefly` and `TestAnUndecidedFetchEndsSoonAfterTheUnheardAreBack` in `internal/node/remember`.

**Cost.** N17 was open again for mail, where a fetch took longer. [Its later fix](crash-forgets-listings.md) doubts a made-up note's own hash, and keeps the 30 s only for a minority that is unheard.

A reader noticed that in `tallyfold check` one scheme's doubt could hide a listing that is remembered under the other. That now comes first (`TestADoubtUnderOneSchemeHidesNoListingThatIsRememberedUnderTheOther`).

**Found by** a tester, on real processes, attacking the fix for N17.
