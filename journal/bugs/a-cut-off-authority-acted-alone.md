# An authority that was cut off reseeded, and dropped a running member (O2, O12)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A reseed that was made in a cut reached the members 13 epochs late. A certificate of that time no longer verified, and the member that had the version was stale for four epochs. A member that had come back was dropped by an authority that heard nobody.

**Cause.** A reseed went by the clock alone. A check-in kept the clock of absence running for 18 hours.

**Fix.** An authority asks for a reseed only while half of the members, or 50, have checked in within an epoch, and since it fell due. It finds a member absent only once half have searched since its time ran out.

**Certificates.** A version can still be over twelve epochs late, if the authorities fail in mid-vote, or carry an operator's vote in a cut. Saved reports [stay](a-late-version-voided-saved-reports.md), but certificates of that time did not verify. To take them all would let old juries sign for ever, and a reseed would protect nothing.
`verify` now takes one whose voters are over a third of the version that governs its epoch, with the same keys. One of those is honest, whatever the seed (`TestAVeryLateVersionVoidsNoCertificate`, `TestAThirdOfTheMembersCannotSignAsARetiredJury`).

**What remains.** From 360 members on, a jury's majority is fewer than that (`TestAVeryLateVersionVoidsNoCertificateOfAnEarlierProtocol`, expected to fail). Such a certificate is the very file that a bought jury would make (U12). Since [protocol 8](../handover.md) a certificate has a head, which tells them apart while a majority of the witnesses are over a third of the members. Nodes do not apply the new rule, since the bar allows for leavers' claims for only twelve epochs. The member that had the version [was still stranded](a-very-late-version-stranded-the-member-that-had-it.md).

**Tests.** `TestAnAuthorityThatIsCutOffDoesNotReseed` (internal/authority/service), `TestAnAuthorityThatIsCutOffFindsNobodyAbsent` (internal/authority/registry).

**Cost.** A reseed comes up to half an epoch later, and a drop up to one check-in.
