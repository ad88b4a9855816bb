# A member that booted with an old clock discarded its mail, with 200 (D5)

**How it showed.** A member that had joined in a recent version started in 1970, and its clock was put right 5 s later. Ten epochs on it was still a follower: ready, with no warning, answering 200 to observations that it threw away.

**Cause.** The role was picked by the clock, and looked at again at the next epoch by that same clock, which was 57 years off. And a peer whose place seemed yet to begin discarded mail on the clock's word alone.

**Fix.** The node looks at the clock each second, and at its role whenever that shows another epoch. A node whose key is on the roster discards mail only while it is current, and both the network's epoch and its clock are before its place begins.
Otherwise a member takes the mail as usual, and one that is still running as a follower refuses it with 503, so that it is sent again. That also covers a newcomer whose clock falls back after it has begun to count.

**Tests.** `TestAMemberIsOneAgainOnceItsClockIsPutRight`, `TestMailIsDiscardedOnlyWhileItSurelyWouldNotCount` (`internal/node`).

**Cost.** A newcomer that is stale in the last epochs before it counts answers 503 to observations, where it answered 200 and `stale`.

**Attacked.** The clock's half held. The same loss came of old rosters: a member whose copy was from before it joined did not find its key, and discarded mail with 200 while it was stale.
A node with keys that runs as a follower now discards only while it is current, and otherwise answers 503: `TestANodeWithOldRostersDiscardsNoMail`.

**Found by** a review of `2365766`.
