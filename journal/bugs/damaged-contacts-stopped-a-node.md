# A damaged `authorities.json` stopped a node, and `install` did not mend it (R50)

**Found by** a tester, on real processes.

**How it showed.** With the file cut short, `run` and `install` ended with only `unexpected EOF`, and `doctor` found nothing.

**Cause.** An error in reading it was fatal, though a node can do without the file.

**Fix.** A damaged file is taken as a missing one. The node asks members for the contacts, which are signed, and writes it anew.

**Cost.** None that we know of.

**Test.** `TestADamagedDirectoryIsLearntAgain` in `internal/authority/remote`.

**Attacked.** It held for damaged contents, but a read that failed with `EIO` [still stopped the node](unreadable-contacts-stopped-a-node.md) (D19).
