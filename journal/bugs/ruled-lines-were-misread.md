# A short note had the keys of a forward, and a boundary was taken for a ruled line (M64, M65)

**Found by** a tester who attacked the fixes for M23 and M50, with real Postfix.

**How it showed.** A note above forwarded listed spam was rejected, if it had under ten words, or the line between them had under five dashes (M64).
And five unrelated letters that did not say that they had parts were keyed by their preamble, if the boundary was like `--Next Part 1` (M65).

**Cause.** Plain text ended only at a long rule after ten words, so that a heading would not end it. And a delimiter was told from a ruled line only by its looks.

**Fix.** Plain text also ends at any ruled line that two fields follow, in whatever language. A ruled line before a MIME field is a delimiter if a stock notice precedes it, or it comes again with `--` after it.

**Cost.** Of the SpamAssassin corpus, 37 hams with a short note above a forward lose their keys, and five have others. No spam's keys change, nor any score or test vector. A spammer can have no keys by beginning as a forward does, as he could with a `--` line.
A forward in HTML is still read whole, note and all, since a reader need not be shown what would end it.

**Tests.** `TestEvenAShortNoteAboveAForwardHasNoneOfItsKeys` and `TestABoundaryThatLooksLikeARuledLineJoinsNoLetters` in `internal/mail/fingerprint`.
