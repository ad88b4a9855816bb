# Any local user was the operator (K337, K339, X400)

**Found by** a model that read the manual, and had not written it.

**How it showed.** By default any user of the machine could search a week's senders, recipients and subjects (K339), or report as the operator, a trap or two users, and so have any mail called `spam` (K337).

**Cause.** The ports took loopback for the operator.

**Fix.** [The kernel names each connection's user](../local-users.md). Senders and subjects are for root, the node's user and the group `tallyfold`. An ordinary user reports under the account's name alone.

**Cost.** The README's `report` and `send` take `sudo`. Mail software under an unusual name must be added to the group. The units lose `PrivateUsers`, and gain netlink. Each connection takes one more query of the kernel, 23 µs on crowded cores.

**Left.** Whoever knows a trap's address, or acts with a second user, can still have mail called `spam`. So can `nobody`. Any local user can have a text counted at the scan port, as by mailing it (X404, marked: `TestAnotherLocalUserCannotHaveMailCountedThatNobodyGot`).

**Tests.** `TestAnotherLocalUserCannotReadWhoWroteToWhom` and `TestAnotherLocalUserCannotHaveMailCalledSpam` (`e2e/mail`), and `TestTheKernelNamesAConnectionsUserUntilItIsClosed` (`internal/node/access`).
