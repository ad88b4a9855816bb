# A narrow clearing had cleared mail refused (F22, F23)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** Clearing a file took back part of a clearing by fingerprint (F22). If Postfix had folded a line inside a link, the saved copy was cleared and the message still refused, and its reports missed (F23).

**Cause.** Both came with the fix of E7. The key that narrows a clearing outweighed every other request, and was asked for even if the copy's links were not those that were scored.

**Fix.** A fingerprint is cleared with a key that says the opposite, and wins. A scored header has the start of the whole's key, and a copy that does not match is cleared widely. Blanks in a link reach no key.

**Test.** `TestAskingForMoreNeverClearsLess`, `TestOnlyACopyThatIsIntactIsClearedNarrowly`, `TestCopiesOfOneMessageShareTheirWhole`.

**Cost.** A field in the header, and a second key in a request by fingerprint. One that 32c8f12 stored lacks that key, and is still narrowed by a later file.
