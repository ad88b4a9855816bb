# One slow member kept a follower from ever starting (D7)

**How it showed.** The member named in `tallyfold follow` sent a byte every 2 s. A follower with a complete folder, restarted by its compose file, would have waited 36 hours for the first part alone.

**Cause.** Each read had a deadline, and the whole fetch had none.

**Fix.** A follower whose folder can be used gives the member 15 s, and then starts with what it has. It does so too if the member's chain does not fit its own, which was another way to stop it.
A first run gives the member five minutes, as for any transfer of rosters, and then says to try another. SIGHUP no longer ends the command meanwhile, nor a node that is changing its role.

**Tests.** `TestOneSlowMemberCannotKeepAFollowerFromStarting` (`internal/cli`), `TestAHangupDoesNotEndFollowWhileItFetches` (`e2e`).

**Cost.** Such a member still delays each start by 15 s. Rosters that take longer to come are fetched once the follower runs.

**Attacked.** Without the limit its test fails. It held. SIGHUP while a node opens its folder had no test, and has `TestAHangupDoesNotEndANodeThatIsOpeningItsFolder`.

**Found by** a review of `2365766`.
