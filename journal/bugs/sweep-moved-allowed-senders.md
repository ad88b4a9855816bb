# A sweep moved the mail of a sender who had been allowed (Z302, X306)

**Found by** a model that had not written the code.

**How it showed.** `why` said `allowed` or `known`, and the next sweep moved every unread copy to Junk.

**Cause.** A copy had only keys, so only allowed fingerprints were tried.

**Fix.** A copy has a trace that every kind of entry can match, and gets the [one verdict](../one-verdict.md).

**Cost.** About 130 bytes more a copy, so the log's budget rose from 128 to 160 MiB. Copies from before the upgrade have no trace, for the week that they are kept.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`, `e2e/mail.TestTheMilterWhySweepAndWatchAgree`, `allow.TestATraceIsAllowedAsItsMessageIs`.
