# The new key of the whole, and what 32c8f12 stored and sends (F31, F27, F75)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A new node misread an old milter's `whole`, so stored entries missed (F31). Three reports before the upgrade and one after did not make a message `spam` (F27).

**Cause.** The field had kept its name and changed its meaning. Old and new reports are of different keys.

**Fix.** `whole` means what it did, and the new digest is `exact`. **F27 is mostly open.** Reporting the old key too would join the counts, but a phishing copy has its original's old key, so that is E1 again. We hold a wrong mark to be worse. So the old key is reported only of a message that has nothing which it leaves out. That is the tester's letter, but at most 5 of the corpus's 637 spams that can be marked. At first a page of the author's own site passed too, so a copy that claimed to be from a site of forms marked its original (F75).

**Test.** `TestAFilterThatGivesOnlyAnOutlineFindsWhatWasStored`, `TestReportsFromBeforeAndAfterTheUpgradeCountTogether`; `TestReportsOfALinkToAnothersPageCountTogetherOverTheUpgrade` is marked.

**Cost.** One more key in the report of such a message, and the field `bare` in the API.
