# One lying authority could give a newcomer a false roster (R13)

**How it showed.** A network began with one authority, and now has four, of which only the first lies. It signed another
version 2, in which every peer was its own, and answered first. `join` took that, and stopped asking the others.

**Cause.** Any chain that followed from genesis was believed, and "enough authorities" was judged by that chain's own policy.

**Fix.** `remote.Install` fetches each authority's chain apart, and writes nothing until one is borne out by a quorum of the link's
addresses. An authority bears a chain out if it is its own, or goes on from its own. If too many are silent, more than can be
lying will do, provided that none disagrees.

**What failed.** The first try looked for two versions of one number. A forged history of twelve versions has none in common
with the true one, and a true version 1 conflicts with nothing, though the liar can go on from it later. Both are in the test.

`follow` asks one member, who could do the same, or give a true chain whose members have long gone. So the argument that `status` prints
now ends with a recent roster's digest, which a new follower demands. One that is given only the id is still open to both.

**Tests.** `TestOneLiarOfFourCannotGiveANewcomerAFalseRoster` (internal/authority/service), `TestAMemberCannotGiveAFollowerAnotherHistory` (internal/cli).

**Cost.** A first `join` waits for the third fastest of four, not the fastest, and fails while only one of four answers.
It could not have been admitted then in any case.

**Attacked.** It gave way when honest authorities were behind ([R25](authorities-that-were-behind-bore-out-a-forgery.md)), and for a follower with an old folder ([R24](an-old-follower-ignored-its-argument.md)). Both are mended.

**Found by** a review of `2365766`.
