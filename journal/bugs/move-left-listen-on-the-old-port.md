# `move` left `listen` on the old port (D52)

**Fixed.**

**How it showed.** With `listen = '0.0.0.0:7400'`, a move from port 7400 to another left the setting as it was, against the command's help. No peer could then dial the node.

**Cause.** Only `:7400` was taken to follow the address. Any host counted as a port that the operator had set apart.

**Fix.** If `listen` has the old address's port, it keeps its host and takes the new port.

**Test.** `TestAMoveTakesListenToTheNewPortUnlessThatWasSetApart`.

**Cost.** None.

**Found by** a tester, on real processes.
