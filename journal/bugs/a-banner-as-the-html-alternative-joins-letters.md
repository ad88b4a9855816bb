# A banner that was all of the HTML alternative joined letters (M83)

**Found by** a tester of the fix for M80.

**How it showed.** `tallyfold fingerprint` gave five unrelated plain letters the same three keys. We know of no gateway that makes such mail.

**Cause.** `shownOf` dropped the plain alternative once the HTML had a word.

**Fix.** The plain text's words that the HTML lacks are hashed into every key, if they are most of it, or if they are seven and the HTML has under 100 words. A page without words, which takes the plain text's, has no layout key.

**What failed.** To hash only a sample of those words kept one more copy in a hundred listed, and could join letters again. To leave out pages with a picture, or with 100 words, would leave such banners joining letters.

**Cost.** A spammer can vary a decoy in the plain part. Recall on the phishing corpus falls by about a point. [The other scores](edited-spam-escapes-more-often.md) fall further.

**Test.** `TestABannerAsTheHTMLAlternativeJoinsNoLetters` in `internal/mail/fingerprint`. Two older cases asked that an unrelated plain alternative change no key, which is this bug; their plain parts now agree with the page.
