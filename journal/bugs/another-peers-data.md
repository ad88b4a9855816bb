# Another peer's data made a report seem saved (D16)

**How it showed.** Peer 1's `data/` was copied into peer 0's folder, as when a machine is cloned and given a key of its own. For a fingerprint that peer 1 had reported,
peer 0 made no report, answered `saved`, and showed peer 1's report and receipts as its own.

**Cause.** A node believes its log, and the folder's mark named only the network.

**Fix.** The mark holds the public key of the member that last ran there. A member refuses a folder whose mark is the key of another peer on the latest roster, and says to move it away.
A key, unlike a number, names nobody once it is damaged, so a bad disk cannot stop a start this way. And since log files can come without the mark, a replay takes only reports whose holder is this peer.

**Test.** `TestAnotherPeersDataSavesNothing` (`internal/node`). On real processes, the clone was refused and a damaged mark was not.

**Cost.** One small write when the key is new.

**Attacked.** A tester found that `doctor` [passed a node that refuses such data](doctor-passed-cloned-data.md) (D20).

**Found by** a developer who was mending or attacking the code beside it.
