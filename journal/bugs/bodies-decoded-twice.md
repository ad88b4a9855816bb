# The program decoded each body twice (M1)

**How it showed.** `tallyfold fingerprint` failed two of the four test vectors. Mail in ISO-2022-JP had no keys, and in UTF-16 a one-time code reached them.

**Cause.** The scanner imported `go-message/charset` for subjects. Its `init` has the MIME library convert every body to UTF-8, and the recipe then converted again.
The recipe's tests, and the scorer, did not link that package.

**Fix.** The recipe no longer tells the library a part's character set, so no import can do this again. Subjects are decoded with `x/net`, as in package `mailbox`.

**Cost.** None.

**Tests.** `TestTheMilterGivesTheKeysOfTheTestVectors`, `TestKeysDoNotDependOnTheCharacterSet` and `TestNoKeyDependsOnADigit` in `internal/mail/scan`.
The recipe's own tests now link the package that did the harm.

**Attacked.** The library was told the character set again, and the recipe's tests failed. It held.

**Found by** a review of `2365766`.
