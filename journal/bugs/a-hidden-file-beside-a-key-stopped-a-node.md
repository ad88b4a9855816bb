# A hidden file beside a key stopped a node (X6)

**Found by** a model that tried public bug reports on real processes, and had not written the code.

**How it showed.** With a file `._NAME.key` in `keys/`, as the `tar` of macOS leaves, the node would not start.

**Cause.** Every name with the right ending was read as a key.

**Fix.** `disk.Names` leaves hidden files out.

**Cost.** None.

**Test.** `node.TestAHiddenFileBesideAKeyStopsNoNode`.
