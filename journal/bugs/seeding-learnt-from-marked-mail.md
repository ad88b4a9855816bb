# Seeding learnt from mail that was marked through SpamAssassin (M11)

**How it showed.** A domain whose every message had `X-Spam-Tallyfold: popular` became known.

**Cause.** Seeding knew only `X-Tallyfold`, and the filters' own verdicts, which our 3 points do not reach.

**Fix.** It also knows that header, and the names of our rules that score, which is all that the recipes for digests leave in a message.

**Cost.** None.

**Tests.** `TestSeedingLeavesOutWhatWasMarkedThroughSpamAssassin` and `TestSeedingLeavesOutWhatADigestMarked` in `internal/mail/known`.

**Attacked.** With the guide's plainest use of the Pyzor port, the only mark is SpamAssassin's stock `PYZOR_CHECK`, and seeding learnt from such mail. It now leaves that out too.

**Found by** a review of `2365766`.
