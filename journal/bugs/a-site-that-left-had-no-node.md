# A site that left a network had no node (Z305)

**Found by** a model that used the package as a new postmaster would.

**How it showed.** After `leave`, and with the key destroyed, the node would not start. `setup --alone` refused the folder, which had the site's reports.

**Cause.** It refused any folder whose settings were a member's or a follower's.

**Fix.** It refuses only while a key in the folder is on the roster, or left it under three epochs ago, or while a follower runs. `leave` and the manual name the command.

**Left.** The folder still belongs to its old network, so it can join no other.

**Test.** `alone.txtar` (`internal/cli`).
