# Reports of a phishing copy got its original refused (E1, E31, E25)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** Four relays reported a newsletter with one link changed, or a file added. The fifth then refused the real one. Also, a spam with a file of 770 kB was never refused, since its key differed between the milter and a mailbox (E25).

**Cause.** The key of the whole was made of the traits, which are samples: eight domains, of plain hosts only, and four files of 1 KiB to 1 MiB, measured with their line ends.

**Fix.** The whole has a digest and a version of its own: the words, every file, and every link and address, taken as written where it is not plain. The old digest is the *outline*. It is never reported and never refuses, but is looked up, so stored listings, clearings and allow entries hold. No other key has changed.

Hosts alone would have left a changed `bit.ly` path with the original's key. Every path would have split copies that name their reader. So a path counts unless it is on the author's own site. A new `Version` for all keys would have voided every stored entry.

**Test.** `TestNoTwoMessagesWithOtherLinksOrFilesShareTheirWhole`, `TestCopiesOfOneMessageShareTheirWhole`, `TestWhatWasStoredUnderAnOutlineStillHolds`.

**Cost.** Of the 637 spams in SpamAssassin's corpus that can be marked, 129 repeated another's key, and now 102 do. What is caught with hints, in a week, stays at 14.7%. The key of a spam report can now depend on a link's path, which the promises had ruled out for all keys. A stored listing marks, but refuses nothing until it is reported again.
