# A member remembered a listing that expelled members had forged (Q3, J26)

**Found by** a model that tested the guards against liars on real processes, and had not written the code.

**How it showed.** A version expelled four of seven. They listed an item at a member that was cut off with them. It got the version, withdrew the listing, and went on saying `remembered`.

**Cause.** Withdrawal was checked only before a note was written. An entry that has expired is not even withdrawn.

**Fix.** When a version comes after it has begun, and takes away over a sixth of the keys, the node deletes its notes since then and fetches the week again. With fewer, the leavers and a third of liars are no majority.

**Cost.** After such a version unlisted mail is `stale` until that fetch has ended. There is a new file, `data/remembered/vetted.v1`. A node that has missed so many versions that it cannot compare them deletes nothing.

**The first fix failed** (J26, found by a model that attacked it). It went by the node's epoch, which is 0 after a restart. It took notes from the list again, and from the node's own summaries behind a break.
Now the clock counts too, the last vetted version is on disk, the true notes come only by the fetch, and the node's own summaries of that time need the members' word.

**Test.** `remember.TestWhatExpelledMembersListedIsForgottenAndNothingElse`.
