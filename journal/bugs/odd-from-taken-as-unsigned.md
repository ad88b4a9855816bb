# A known sender with an odd From was taken as unsigned (M8)

**How it showed.** Signed mail from `Bank [Alerts] <news@bank.example>` had no author, and could be marked, though `senders seed` had called the domain known.
So it was with a From of over 512 bytes, and with a domain that is a public suffix, such as gov.uk.

**Cause.** The milter and the seeding each had their own reading of From, and their own alignment. The milter's gave up where `net/mail` does.

**Fix.** Both use `mailbox.Author` and `dkim.Aligned`. A malformed field has an author if it has one address in angle brackets, or failing any, one bare address.
A domain is always aligned with itself.

**Cost.** Seeding no longer learns from a From with two addresses. The milter never did.

**Tests.** `TestASignedAuthorIsAlignedWhateverTheNameBesideIt`, `TestAMalformedFromHasOneAuthorOrNone` and `TestASenderThatIsAPublicSuffixIsAlignedWithItself` in `internal/mail/scan`.

**Attacked.** By reading: an author counts only under a signature of its own domain, which covers the field, so a stranger gains nothing by a malformed one. It held.

**Found by** a review of `2365766`.
