# A sweep moved mail that was allowed by something that its copy had not kept (X403, X406)

**Found by** a model that had not written the code.

**How it showed.** `why` said `allowed`, and a sweep moved the message to Junk. Either 255bbc7b had scanned it (X403), or the entry was the fingerprint of a hint (X406).

**Cause.** That release's copies have no trace, which was read as one that no entry matches. And no copy keeps its hints: a message has up to 200, and a copy about 640 bytes.

**Fix.** In both cases the copy is now left where it is. One with no trace is in doubt if the list has any entry but fingerprints. For hints, the site's latest report of the message is consulted, which has them.
A Bloom filter of the hints in each copy would take half as much disk again, and each allowed fingerprint would spare a hundredth of all spam.

**Cost.** At a site with an allow list, mail from before the upgrade is not swept. Neither case brings mail back.

**Still open.** A hint of a message that only other sites have reported, and over 20 recipients who are each allowed by name: `judge.TestACopyIsNoSpamThoughTooLittleIsKeptToMatchItsEntry`.

**Tests.** `judge.TestACopyWithNoTraceIsNoSpamIfAnEntryMayAllowIt`, `judge.TestAReportedCopyIsNoSpamOnceItsHintIsAllowed`.
