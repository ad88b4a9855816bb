# A returning member discarded its milter's mail (F84)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** While a dropped member came back, its milter deleted waiting mail that never counted, and logged nothing.

**Cause.** In the epoch before it counts, a node discards mail and answers with success. That suits a newcomer, but a former member's mail counts once it is back.

**Fix.** A node whose key has left the roster within the window refuses mail until then. And only a follower discards mail that a milter has kept.

**Test.** `TestAMemberThatIsComingBackDiscardsNoMail`, `TestOnlyAFollowerDiscardsKeptMail`.

**Cost.** Such a node answers observations with 503 for longer.
