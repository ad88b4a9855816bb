# Authorities voted without their records (R5)

Tests: in `service`, `TestAnInvitationStaysSpentWhenOneAuthorityBecomesFour`, `TestADroppedPeerReturnsWhenOneAuthorityBecomesFour`, `TestAnInvitationStaysSpentAfterARestart`,
`TestNobodyCanMakeUpARecord`, `TestNobodyIsAdmittedWhileARecordIsMissing`, `TestADraftCannotNameOtherRecords`.

**How it showed.** After one authority added three, or two were restarted at the wrong moment, one invitation admitted two peers, and a dropped peer could never return.

**Cause.** A record was believed when enough authorities gave it alike, which might never happen. An authority could not tell a missing record from a version that had none, and voted anyway.

**Fix.** Each record names the one before by its digest, and each roster names the latest. An authority saves a version's records before it draws for it.
One that lacks a record knows so, takes it from anyone, and meanwhile votes on no joining or returning. The counting of witnesses is gone.
`roster sign` refuses a draft that names other records.

We did not take the trial fix, which believed a version's own signers: it fails once that version is no longer kept, and still votes while a record is missing.

**Cost.** The roster's format has 32 more bytes, once there is a record. If every copy of a record is lost, nobody joins until the operators give it up with `authority resume`.

**Attacked.** Without the fetching, the check of a digest or the wait for a record, a test fails. Next door, [a failed read of the votes](a-read-error-silenced-an-authority.md) was never tried again; that is mended.

**Found by** a review of `2365766`.
