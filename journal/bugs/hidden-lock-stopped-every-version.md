# One lying authority of four stopped every version (R1)

Tests: `TestOneLiarOfFourCannotStopEveryVersion`, in `council` and on real services in `service`; `agree.TestALeaderWaitsToHearWhoIsBound`.

**How it showed.** The liar added its prepare vote to two honest ones, and kept the lock to itself. Once the next leader had proposed, it showed the lock to one authority, which then refused. There was no version in 288 rounds.

**Cause.** Any lock that a party saw bound it, and a leader proposed without hearing the others.

**Fix.** As in Tendermint, a party is bound only by a lock that it committed to, and follows a proposal that comes with a lock no older than that.
The leader waits until it has heard all in its round, or a quarter of the round is over. It then keeps the lock that it proposed with, so a state needs no second certificate.
Our first version lost a lock that a leader heard just before its round began (`agree.TestALeaderUsesALockThatItHeardInTheRoundBefore`).
Both agreements use this code, so the liar cannot hold back the choice of a first epoch either.

**Cost.** One more hearing in each agreement, about 5 s with epochs of five minutes. With an authority down, a round's first 19 s are idle.

**Attacked.** The test in `council` now hides locks in the agreement on the seed too, and the fix held. It also waits for the proposal before it shows one, since a leader's wait alone had passed it. But a liar could [keep the votes to remove it apart](a-liar-hurried-versions-past-an-authority.md) in another way, which is mended.

**Found by** a review of `2365766`.
