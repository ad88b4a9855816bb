# A restart forgot late mail that waited for its proof (W304 = H303)

**Fixed.** **Found by** two models that had not written the code, apart from each other, on real processes.

**How it showed.** Relays came back from a cut with a backlog. Its reports were saved, and all members were restarted before they had proved it. Up to 4,903 of 12,000 campaigns were never listed, though their tallies had four holders.

**Cause.** After a start a prover could not tell what had been listed, so it skipped the epochs before a mark in its log. That mark was written once an epoch, before the late reports had lowered it.

**Fix.** There is no mark. A member gets what has been listed from the heads' summaries, and then looks at every item. [What has been listed](../what-has-been-listed.md) has the options and the costs.

**Tests.** `TestSavedLateMailIsListedWhateverItsKeepersForget`. `TestWhatAReleaseLeftUnlistedIsListedAndNothingElse` opens folders in which 255bbc7b had lost such mail.
