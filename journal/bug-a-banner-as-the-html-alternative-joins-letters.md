# A banner that is all of the HTML alternative joins letters (M83)

**Open.** `TestABannerAsTheHTMLAlternativeJoinsNoLetters`, in `internal/mail/fingerprint`, is expected to fail.

**How it showed.** `tallyfold fingerprint` gave five unrelated plain letters the same three keys. We know of no gateway that makes such mail.

**Cause.** `shownOf` drops the plain alternative once the HTML has a word.

**No fix has been tried.** A plain alternative whose words the HTML mostly lacks could be hashed into the keys. A spammer could then vary a decoy.

**Found by** a tester of the fix for M80.
