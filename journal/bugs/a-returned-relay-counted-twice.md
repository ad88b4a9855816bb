# A relay that came back under a new id counted twice (O1)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Three of seven relays had a message. One was dropped, returned and got another copy. The tally was 4, and under `any-claims` the item was `popular`.

**Cause.** Holders were told apart by id, and the old id's reports stay true.

**Fix.** `Roster.LatestID` follows a key through the former keys. Members, tallies and the form of a proof count by that.

**Not chosen.** Giving the old id back is simpler for the counting, but changes which rosters are valid, and the manual promises that no id is given twice.

**Tests.** `TestARelayThatReturnsUnderANewIDCountsOnce` (internal/lab/ambush), `TestAProofNamesNoRelayTwice` (internal/rules).

**Cost.** A search of the former keys for each holder that has left. A relay that comes back with another key is still another holder.
