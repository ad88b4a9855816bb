# A short note was keyed by the disclaimer or the message below it (M95)

**Found by** a review of the fix for M86.

**How it showed.** Different notes shared a key if one long text followed them, below a rule. In plain text the note had under ten words. In HTML it could be any, above an `hr` or a `blockquote`, as in a reply or a forward.

**Cause.** A few words above a ruled line were taken for a heading, and HTML had no rules at all. So both were one text, and the sample fell in the longer.

**Fix.** The words above a text's first rule are hashed into every key, if they are under half of it.

**Cost.** A spam whose heading varies has new keys. Recall falls by 0.1 and 0.2 points on the two corpora.

**Test.** `TestANoteAboveARuleIsNotKeyedByWhatFollows` in `internal/mail/fingerprint`. `TestEvenAShortNoteAboveAForwardHasNoneOfItsKeys` asked that a heading change no key, which is this bug; it now asks that near copies with one heading share a key.
