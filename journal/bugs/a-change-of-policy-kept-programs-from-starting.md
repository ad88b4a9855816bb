# A change of policy kept nodes and milters from starting (D47, D48)

**Fixed.**

**How it showed.** The authorities dropped `claim`. A member with a Pyzor port ran on with no warning, and exited at its next start (D47). Until then the port gave a count of 0 for every digest.
Likewise a gateway's milter would not start once a version that retires its source, or drops `stamp`, was signed (D48). Neither operator had changed anything.

**Cause.** Both checked their settings against the present policy, and took a mismatch for a mistake.

**Fix.** They refuse to start only if no policy of the network ever suited the settings. While claims are not accepted the Pyzor port answers 403, and the status and `doctor` warn from when that version is signed.
The milter stamps as one that kept running does, and logs the node's refusals.

**Tests.** `TestThePyzorPortOpensAndRefusesOnceClaimsAreDropped`, `TestAGatewaysMilterStartsAfterItsStampsAreVotedOut`, and a case of `TestFindings`.

**Cost.** A warning has one more topic, `schemes`.

**Found by** a tester, on real processes.
