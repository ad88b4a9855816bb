# A follower with an old folder could be given an old or a forged history (R24)

**How it showed.** The guide says to run `follow` again when a follower has been off for long. The fresh argument named version 2.
The member gave version 1, or a version 2 that former authorities had made up, and `follow` went on with it.
On such a roster, those who have left can list anything.

**Cause.** A folder that had any rosters ignored the one in the argument, since a service gives the same argument for years.
A digest alone does not say whether it is older than the folder or newer.

**Fix.** The argument has the version's number too. It is ignored only if the folder has that roster, or only later ones.

**Tests.** `TestAMemberCannotGiveAFollowerAnotherHistory`, `TestAFollowerStartsOnAnArgumentThatHasAged` (internal/cli).

**Cost.** A follower that is given a newer argument does not start until the member in it has answered.

**Found by** a developer who was mending or attacking the code beside it.
