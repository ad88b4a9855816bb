# The silence of members that lacked past listings was taken for a denial (B10, J6, N17, U43)

**Found by** models that tested restores, and the journal's suspects, on real processes. They had not written the code. N17 was a known issue.

**How it showed.**

- B10: five of seven were restored from backups, and denied a listing that the other two remembered.
- J6: after an outage, ten newcomers denied a listing that all five founders remembered.
- N17: after 30 s, mail was told `not_popular` of a listing that only absent members had.
- U43: with a summary lost everywhere and one member down, a wiped node gave no verdict until that one was back.

**Cause.** A page did not say what its sender knew. So an empty page from an empty disk counted as a denial, and one from a member that lacked nothing ended no wait.

**Fix.** Each page says whether its sender is whole, or has lost its past. If more are whole than can be lying, nobody waits for the absent.
Otherwise those that forgot count as unheard, and mail stays `stale` for as long as lookups say `memory_unread`; the 30 s are gone. A summary that is withheld no longer holds up the others, and the status names whom the node waits for.

**Cost.** Two bits in a page. After an outage of over three epochs, nobody is whole. If more than a third then stay away (half, from 300 members), unlisted mail is `stale` until they are back or dropped, or for a week. Listed and remembered mail is marked as ever.

**Tests.** In `remember`: `TestMembersThatHaveForgottenDoNotOutvoteThoseThatRemember`, `TestMailIsNotClearedOfWhatOnlyAbsentMembersRememberFromBeforeAnOutage`, `TestLiarsCannotVouchForWhatOnlyAbsentMembersRemember`, `TestASummaryIsGivenUpOnlyOnTheWordOfWholeMembers`.
