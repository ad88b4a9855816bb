# A dropped member could not return, an approval outlasted an expulsion, and a crash forgot a check-in (J3, J10, J7)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A guest was dropped, and its authority invited another. It could not return, was not told why, and a new invitation did not help. An expelled key was admitted again with no new approval. A member that had run briefly was dropped after 11 s of silence, where `absence` was 160 s, since the authority had been killed.

**Cause.** Any application of a dropped key was taken for a return. Approvals were never removed. Attendance was saved only every sixteenth of `absence`.

**Fix.** An authority tells a dropped peer that its seat is taken, and then takes an invitation from it. An approval is spent on admission. Attendance is also saved when a long silence ends.

**A lead of the same tester,** which was only read: an authority whose clock is far ahead of the members' no longer reseeds; it would still carry a request or a vote.

**Tests.** `TestADroppedPeerWhoseSeatIsTakenJoinsOnAnotherInvitation`, `TestAnApprovalDoesNotOutlastAnExpulsion`, `TestACrashDoesNotForgetThatAMemberCameBack` (internal/authority/service).

**Cost.** Such a peer still does not return by itself, or a lying authority could pass its share by having its guests dropped.
