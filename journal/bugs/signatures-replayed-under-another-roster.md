# Tallies and receipts passed under another roster version (A7, S11)

**Tests:** `TestAnOldRostersTalliesAreNotTheNewOnes` and `TestAnOldRostersReceiptIsNotTheNewOnes`, in `internal/lab/ambush`.

**How it showed.** After a roster change one liar put an asker's question to its mates under the old version, and passed their
signed zeros on as answers under the new: `honest member 1 is shown to have signed a count of 0, with 4 reports saved`.
In the same way an old receipt made a holder call its report saved under a version that no other peer had yet.

**Cause.** Around a change a member serves two versions with one key. The version was only in the message's header, which nobody signs.

**Fix.** Both signed bodies name the version (`rules.ReceiptBody`, `rules.TallyBody`). A tally's answer in the API has `roster_version`,
as a report's had, so that its signatures can still be checked. The lab's checker and `contrib/promise-check` build the new bodies by themselves.

The other trial, to sign only under the version that counts the epoch, was not taken: a member cannot know which that is while a version spreads late.

**Cost.** Both formats changed, so older receipts no longer verify. Nothing more goes on the wire.

**Attacked.** It held. Both tests fail if the version is left out of what is signed.

**Found by** a review of `2365766`.
