# `clear` confirmed other keys than were scored (E2, E3, E15, E7)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** Mail stayed refused or marked after "Cleared", if SpamAssassin had wrapped the saved copy (E2), if its signature had `t=y` or `l=` (E3), or if the key in the 550 was cleared (E15). Clearing a letter also cleared its phishing copies (E7).

**Cause.** `clear` read a saved message in its own way, and believed `Authentication-Results` over the milter. Only the copy key cleared a whole message, and it cleared all with those words.

**Fix.** `clear`, `report` and `fingerprint` open a saved message through `keyset.Open`. `clear` asks for each scope that a relay may have used, and fails if the header names a key that the copy lacks. The key of the whole clears its message.

Letting reports always outweigh a cleared copy key would have broken `clear FINGERPRINT`, and stored clearings. So clearing a file adds one key, which says that only this message was meant.

**Test.** `TestWhatIsClearedIsWhatWasScored`, `TestACopyThatWasChangedAfterItsScanIsNotCleared`, `TestTheKeyInARefusalClearsTheWholeMessage`, `TestClearingOneMessageLeavesItsPhishingCopySpam`.

**Cost.** One more key in a request, and about five more for signed mail that has no header of ours. A clearing from before this change still covers phishing copies.
