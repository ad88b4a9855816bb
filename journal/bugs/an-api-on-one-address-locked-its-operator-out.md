# An API on one address locked its operator out (F55)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** With `api` on a private address, `clear` and `watch` got 403 on the node's own machine.

**Cause.** Only loopback counted as that machine, and nothing listened there.

**Fix.** So does a client at the address that it has connected to.

**Test.** `TestAClientAtTheAPIsOwnAddressIsOnItsMachine`.

**Cost.** None.
