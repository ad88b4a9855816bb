# Newcomers listed the whole window again (W303 = H302 = O302)

**Fixed.** **Found by** three models that had not written the code, apart from each other, on real processes.

**How it showed.** A network grew from 5 members to 12. All its 50 lapsed campaigns were listed again, with no mail.

**Cause.** A prover proved nothing from before its disk first had the list. A newcomer first runs as a follower, so its log looked used, and that rule held nothing back. The newcomers were most of the jury, and had no notes.

**Fix.** That rule is gone. Newcomers get the notes from the heads' summaries, as provers and as jurors. [What has been listed](../what-has-been-listed.md) has the costs.

**Tests.** `TestLiarsCannotListALapsedItemAgainWhereItsNotesAreLost`, and `remember.TestAMemberIsGivenEveryPastListingAtEachStart`.
