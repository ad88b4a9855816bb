# The test of roster changes asked for a recount before it was due (L62)

**How it showed.** `e2e/rosterchange` failed on busy cores: an item with six holders was listed with a count of 4.

**Cause.** The test was wrong. It wanted the count within 25% when it audited an epoch, which can be 3 s after a delivery. A first recount waits for 2.4 s on purpose, and then for a proposal.
With cores to spare, 339 items of six or seven holders had their counts after 2.3 to 4.9 s. [Promise 1](../../docs/promises.md) gives two epochs, here 12 s.

**Fix.** The item must be listed at the audit, as before. Its count has the same bounds, and must be within them two epochs after the delivery.

**Test.** `TestRosterChangesUnderLoad`. It still fails on nodes that never recount.

**What is left.** A tally has no count if its committee does not answer in 2.5 s. With four copies on six cores, which were then full for seconds, that befell one tally of 5,700, and fails the test (U39).
Under protocol 7 we could not repeat that: three runs with 24 peers and three with 40 passed, each alone on three cores. Nothing was changed for it. Members drop a question after those 2.5 s too.

**Cost.** None.

**Found by** a test that failed now and then on busy cores.
