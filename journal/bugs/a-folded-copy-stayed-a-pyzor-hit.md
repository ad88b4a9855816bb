# Cleared mail with a long line stayed a Pyzor hit (F93)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** Three of five cleared a stored copy, and a Pyzor client behind Postfix still got a count of 5.

**Cause.** A fold changes Pyzor's digest, and `clear` asked only for that of the form that the milter had scored.

**Fix.** It asks for the digest of the text as stored, rejoined and folded.

**Test.** `TestAFoldedCopyIsClearedInEachFormThatItMayHaveBeenCountedIn`.

**Cost.** Up to two more keys for such a message.
