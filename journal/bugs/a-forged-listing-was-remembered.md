# A member remembered a listing that expelled members had forged (Q3)

**Found by** a model that tested the guards against liars on real processes, and had not written the code.

**How it showed.** A version expelled four of seven. They listed an item at a member that was cut off with them. It got the version, withdrew the listing, and went on saying `remembered`.

**Cause.** Withdrawal was checked only before a note was written. An entry that has expired is not even withdrawn.

**Fix.** When a version comes after it has begun, and takes away over a sixth of the keys, the node deletes its notes since then and fetches the week again. With fewer, the leavers and a third of liars are no majority.

**Cost.** After such a version unlisted mail is `stale` until that fetch has ended. A crash in the second before the notes are deleted keeps them. The forged summaries stay in the archive, where a walk behind a later break would find them.

**Test.** `remember.TestWhatExpelledMembersListedIsForgottenAndNothingElse`.
