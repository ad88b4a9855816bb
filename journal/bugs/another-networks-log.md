# A log from another network was believed (D14)

**How it showed.** `data/` was kept from a rehearsal whose epochs overlapped the real network's. The node said `popular` of an item that no peer held.

**Cause.** A node believes its own log without checking the signatures again, and nothing in `data/` named the network.

**Fix.** `data/` has a file named for the network's id. A node that finds another's refuses to start, and says to move the folder away. The id is in the name,
where damage to contents cannot reach it, and it covers the remembered listings too. The node deletes nothing by itself: the mistake may be in `genesis.json` instead.

**Tests.** `TestAnotherNetworksLogListsNothing`, `TestDataThatIsNotItsOwnIsRefusedWithTheCure` (`internal/node`).

**Cost.** One more file.

**Attacked.** Log files that came without the mark were still believed, and the test passed on a node that never started. Each record's checksum now covers the network's id, so those read as damage;
the test moves the logs in without the mark, and waits for a right answer. A folder from another peer was [believed too](another-peers-data.md).

**Found by** a review of `2365766`.
