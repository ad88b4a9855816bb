# Pictures with a few words had no key (M100, M101, M108)

**Found by** a tester of the fixes for M83 and M85, with real Postfix.

**How it showed.** Identical copies of a page of pictures were never listed if "To unsubscribe click here" stood below it, or if its plain part said "View online".

**Cause.** One word that may be typed takes away the layout key, and under seven give no other.

**Fix.** Such a page keeps its layout, with its words hashed in, so different notes stay apart. A note that comes before any picture still has no key: that is "Thanks" above a logo, which one person sends to many.
At first a table did for a picture, so different people's "Please see attached" below a gateway's banner were rejected (M108, found by a tester of this fix). Below a banner that has a picture, they still are: see M99.

**Cost.** A sender's identical short notes below one picture now count as copies, as the picture alone did. Recall is the same on our corpora.

**Test.** `TestPicturesWithAFewWordsAreCountedWithTheSameWordsOnly` in `internal/mail/fingerprint`.

**Still open (M101).** `TestAMailMergesNameApartFromItsTextLeavesAKey` is expected to fail: a name above a rule, below a ruled line or in a plain stub gives each copy keys of its own.
No recipe can end that without joining letters. "Dear Anna" and "Dear Peter" above a rule and one text are, in form, "Thanks, Anna" and "Thanks, Peter" above one disclaimer, and a key depends on one message alone.
The other two are likewise notes below a long banner (M82), and beside one (M83).

M101 was closed later, with [recipe 6](../one-key-that-marks.md).
