# A letter above a rule was still keyed by its disclaimer (M102, M109)

**Found by** a tester of the fix for M95, with real Postfix.

**How it showed.** After twelve different letters above one disclaimer of 120 words, Postfix rejected 14 to 20 of the next 20: if they were longer than it, had a banner and a rule above them too, or if the rule was a row of asterisks, or of underscores in HTML.

**Cause.** [That fix](a-note-was-keyed-by-what-followed-a-rule.md) noted only the first rule, knew few kinds, and did nothing if over half of the text stood above it. A disclaimer's long, repeated words win the sample even then.

**Fix.** Every rule ends a section, and a row of ten signs is a rule. Each section above one adds three pairs of its words to every key, or all its words if it is short, unless only a short footer follows.

**What failed.** To widen only a sample that has no member in the section left 43 of 364 letters joined, and 292 were before. To count a rule above a short footer too cost 1.4 more points of recall on SpamAssassin's corpus.
To sample the longest section alone, and hash the others whole, also kept letters apart below a long banner and an `hr` (M87), but cost a point there before any row of signs counted.
Only the very first section was then taken whole, so a label and a row of stars above a note had it keyed by its signature (M109, found by a tester of this fix). Now any that begins near the top is: `TestANoteBelowALabelAndARuleIsNotKeyedByItsSignature`. Recall on that corpus did not change.

**Cost.** Recall on that corpus falls from 19.0% to 18.2%, all for the rows of signs. See [the scores](edited-spam-escapes-more-often.md).

**Test.** `TestALetterAboveAnyRuleIsNotKeyedByWhatFollows` in `internal/mail/fingerprint`.
