# A liar shook off the votes to expel it (R6)

Tests: `service.TestAPeerCannotShakeOffVotesToExpelIt`, `TestAVoteToExpelFollowsAPeerThatIsDropped`.

**How it showed.** Two operators voted, the liar ran `rekey`, and the other two voted. It stayed. Going absent also deleted the votes, and a dropped peer could not be expelled, but could return.

**Cause.** A vote named a key, and was deleted when that key left the roster.

**Fix.** The record of a rekey names the next key, and the vote follows it, even if the authority was down for 64 versions. One that was signed offline is followed by the peer's id. A vote stands while the peer may return.
A dropped peer can be expelled, by its id or its key, which ends its right to return.

**Cost.** About 80 bytes in the record of each rekey.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
