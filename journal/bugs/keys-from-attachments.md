# Keys depended on attachments (M7)

**How it showed.** An attached text file changed a letter's keys, and unrelated letters with one HTML attachment shared theirs.

**Cause.** Every part of type text was read, whatever its disposition.

**Fix.** A part is skipped if its disposition is `attachment`, with all that is inside it. So is a named file after a text part, unless the parts are
alternatives, since some mail programs send text files as `inline`.

**Cost.** The recipe is now version 4, so every key changed. On the corpora sa and pot recall is the same (25.0% and 37.8%). With the rule against filler,
ham that shares a key with unrelated ham fell from 0.43% to 0.34%. Spam that is only an attached page now has no key, as one with a PDF never had.

**Tests.** `TestNoKeyDependsOnAnAttachment` and `TestWhatIsAnAttachment` in `internal/mail/fingerprint`.

**Attacked.** The fix left no keys to a letter with a name that came after a logo, or to any message of several parts under one `Content-Disposition: attachment` line.
And a named file inside a wrapper was still read. All three are mended, and are cases of `TestWhatIsAnAttachment`.

**Found by** a review of `2365766`.
