# Another member's data was accepted after a change of key, and by followers (B7)

**Found by** a model that tested backups and restores on real processes, and had not written the code.

**How it showed.** A member ran on the `data/` of one that had given `rekey` since its last start. A follower ran on any member's.

**Cause.** The folder named its writer only by a key, and one that had left the roster named nobody. Followers were not checked.

**Fix.** It names the id too. A folder with no key of its own refuses any present member's data.

**Cost.** Four more bytes in `data/network-…`. The old form is still read.

**Test.** `node.TestAnotherPeersDataIsRefusedAfterItsKeyHasChangedAndByAFollower`.
