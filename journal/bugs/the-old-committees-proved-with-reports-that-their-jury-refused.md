# The old committees proved with reports that their jury refused (T33, T41)

**Tests,** in `internal/lab/ambush`: `TestASpareStampCountsInItsSourcesLastEpoch`, `TestTheOldCommitteesKeepASpareStampThroughARestart`,
`TestARetiredStampDoesNotHideItsHoldersEarlierOne` and `TestExpelledLiarsClaimsSpoilNoProofOfTheOldCommittees`.

**How it showed.** An item needed a report that only the old version's committees had, and got its last holder just after the change. It was never listed.
In T33 nobody lied: two holders had it from a source that retired, and then from one that stayed. In T41 liars whom the version expelled added claims of its first epoch.

**Cause.** Once the next version is in force, an old jury drops a whole proof for one report that this version refuses. Provers did not know that, and chose such reports again and again.
And a [spare stamp](a-second-sources-stamp-was-taken-for-a-repeat.md) went only to the new committees; the old ones would have taken it for a repeat.

**Fix.** A prover chooses only among the reports that its jury will hear (`Member.Provable`). A holder sends a spare to the old home and twin too (`Peer.copySpares`),
and there it takes the first stamp's place, since it outlasts it (`Version.Outlasts`). A holder still has one place, so it counts once.

**What failed on the way.** Reading the first stamp back from the disk to compare them: that cannot be done while the log is replayed. The index now has each report's source, in no more memory.

**Cost.** In the three epochs before a source retires, spares are sent, stored and batched. Their holder's sums may then differ from a member's, which costs some probes.
No receipt says that the old committees have a spare. It is sent at once and every half epoch, for as long as its holder runs.

**Found by** a tester of the fix for T24 (T33), and by reading (T41).
