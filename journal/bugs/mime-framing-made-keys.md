# MIME's framing still made keys, and its first fix had two faults (M23, M24, M25)

**Found by** a tester who attacked the fix for M21, on real processes.

**How it showed.** Five unrelated letters with a misnamed boundary shared keys, if each part began with `MIME-Version` (M23). Listed spam had no keys once its attachment was 200 kB (M24). And 8 MB of lines that begin `--` took up to 1.1 s to key (M25).

**Cause.** Whenever no part was found, the raw body was read as text. The search for a boundary went through the whole message, and the second reading had only what the first had left of the allowance for headers.

**Fix.** A body that has a delimiter is never read as one text, and every text ends where a part's header begins. A second reading starts afresh, and looks for each boundary in 4 KiB. A malformed header, one that a blank line has cut, and one that omits the type no longer hide the parts or the encoding.
At first the second reading had the whole allowance, which doubled the memory that hostile headers take. It now has 24 KiB.

**Cost.** Malformed messages have other keys, or none. Plain text that quotes a MIME field is keyed only up to there. The test vectors and every score on the SpamAssassin corpus are unchanged, so the recipe's version is too.

**Test.** `TestNoKeyComesFromFraming` and `TestTheLetterIsFoundUnderASloppyHeaderWhateverIsAttached` in `internal/mail/fingerprint`. For M25, `TestTheSearchForABoundaryReadsLittleOfAHostileMessage` puts all but a message's first MiB in memory that cannot be read. At first it only counted what one reader took, and the faulty search went round that reader. It fails with that search put back.
