# `join --address` raced a running node's return, and reported success (D83)

**How it showed.** A dropped peer's service had started at boot. Its operator gave `join --no-run --address NEW LINK`, which exited 0. For 3 of 15 such peers the roster had the old address.

**Cause.** The fix for R88 keeps only its own node from running. The service's application and the command's replaced each other, and the command asked only whether its key was enrolled.

**Fix.** It takes the folder's lock, and so refuses beside a running node. If an earlier application is granted in its place, it fails, and names the `move` to give.

**Test.** `cli.TestADroppedPeerReturnsAtANewAddressBeforeItsNodeRuns` now also tries it beside a running node. It does not cover the second message.

**Cost.** None known.

**Found by** a tester, on real processes, attacking the fix for R88.
