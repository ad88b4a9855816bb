# A letter between two rules was keyed by its banner and footer, and a mail merge there had no common key (M111, M112, M115, M116)

**Found by** a tester of the fixes for [M102 and M109](only-the-first-rule-kept-letters-apart.md), with real Postfix.

**How it showed.** Different letters stood between a banner of 27 words and a footer of 25, with an `hr` on either side. After twelve, Postfix rejected 19 of the next 20 that had six words, and 16 that had fifteen (M111).
And none of 20 campaigns was listed whose copies had a line and a rule on top, and then the reader's name and 100 words above another rule. Before the fix for M109, 18 were (M112).

**Cause.** A footer shorter than all above it was left to the sample, though the banner was most of that. And the fix for M109 hashed a section near the top whole, however long it was, name and all.

**Fix.** A section of at most 60 words, below a banner or a label of at most 60, is a note. It is hashed in however short the footer is. A longer one gives three pairs, as it used to.

**What failed.** To hash in only a section that is shorter than its banner or footer left 16 of 100 letters of 35 words joined.
The first fix allowed a banner only 30 words, and the tester's next had 41 (M115).

**Cost.** No recall, and under a point against edits. A note whose signature brings it over 60 words, below a label, is again [M87](../../docs/known-issues.md)'s case.

**Tests.** `TestALetterBetweenTwoRulesIsNotKeyedByItsBannerAndFooter` and `TestAMailMergeBelowALineAndARuleSharesAKey`, in `internal/mail/fingerprint`. In the tester's cases no letter is now rejected, and 18 campaigns are listed.

**Still open (M116).** `TestAVeryLongBannerAndAShortFooterJoinNoLettersBetweenRules` is expected to fail. To take a short section for a note however much precedes it lowered recall on SpamAssassin's corpus from 18.2% to 17.0%.
A tester showed the same with a banner of 41 words and no rule below it: `TestALongBannerWithNoRuleAndAShortFooterJoinNoLetters`.

M116 was closed later, with [recipe 6](../one-key-that-marks.md).
