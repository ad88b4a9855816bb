# Empty disks vouched for each other's clearings (P66)

**Tests:** `TestNodesWithEmptyDisksDoNotVouchForEachOthersClearings`, in `internal/clearing`, and the promise check's scene `clearings_rollback`.

**How it showed.** Three of seven members had cleared a message. Four came back with empty disks while the rest, one asker among them, were down. They answered at once, and without the clearing.

**Cause.** A node waits until it is level with half of its neighbours, whether or not those have lost their own pleas. It skips its 2 s for the others if they have no link.
Heads do not help, since an unsound node still flags. The list had the same fault: [P7](old-disks-denied-listed-items.md).

**Found by** trying clearing against that kind of fault.

**Fix.** Offers say whether their sender is whole. After a start a node needs more such neighbours than may lie, or else all of them, or a sound list.
A loss is noted in `data/` until the node has caught up, so a second start does not hide it.

**Not done:** taking every start for a loss, as heads do. An unsound node only stops denying, but one without its clearings must stop flagging.
Every power cut after which one member stays away would then stop all listing for four epochs.

**Snapshots.** A node can tell a reboot from a restart, as it does for its reports. After one it is not whole while over 38% are away, when no listing is owed anyway (`TestSnapshotsDoNotVouchForEachOthersClearings`, `TestAPowerCutWhileAThirdAreSilentHoldsNoAnswerBack`). So three of five that come back from a power cut flag nothing for four epochs, or until a fourth does.

A tester of this fix found that one more restart ended the doubt (J62). It is now noted on disk, as a loss is (`pleas.TestARestartDoesNotHideAReboot`).

**That wait ended after four epochs,** however many were away, and snapshots then vouched for each other. It no longer ends (`TestSnapshotsVouchForNothingHoweverLongTheRestAreAway`). So three of five that come back from a power cut flag nothing until a fourth does, or the authorities drop one (`TestARebootedMajorityAnswersOnceOneMoreIsBack`).

**Not built: heads that name the clearings.** A model that reviewed the design proposed that. But the members that were rolled back are a quorum in this scene, so they sign a head without the clearing. It would not change one answer.

**What remains** is the limit P166. With at most 38% away, snapshots look just like a power cut beside silent liars (`TestSnapshotsVouchForNothingThoughFewAreAway`, expected to fail).
