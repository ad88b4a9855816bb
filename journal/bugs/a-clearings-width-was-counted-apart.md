# A clearing's width was counted apart from its askers (F41, F43, F72)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** Clearing a second edition of a letter got the first refused again (F41). One member's request by fingerprint, beside two by file, cleared a reported phishing copy (F43).

**Cause.** Two keys said "one message" and "all with these words", and each was counted to the bar by itself.

**Fix.** For mail that is listed as spam by itself, the node counts those askers whose request covers it: one for its words alone, or one with its whole. The second key is gone, and a file's request no longer replaces a fingerprint's.

**Tests.** `TestOnlyRequestsThatFitAreCounted`, `TestAClearingCoversWhatEnoughOfItsAskersMeant`, `TestRevising`.

**Cost.** The lookup of mail that is both cleared and spam reads its askers' requests.

The next tester found that a signed letter's request, which now has its outline, cleared unsigned phishing copies (F72). It now says that those are not meant: `TestClearingSignedMailLeavesOutItsUnsignedPhishingCopies`.
