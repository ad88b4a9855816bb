# A fingerprint clears no Pyzor digest (F49)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** One member cleared a file, and one its fingerprint. The message was `cleared`, and still a hit on the Pyzor port.

**Cause.** The digest is a key of its own, and had one asker.

**Open: two promises conflict.** Honest members ask for the key K, and one more member for K and a digest D. If that one is honest, D is the letter's, and a cleared message must be no hit. If it lies, D is a spam's, and a third of the members must clear nothing.
No node has the text, and neither hash gives the other, so every node sees the same in both cases. `TestAMessageThatIsClearedPartlyByFingerprintHasItsDigestCleared` is expected to fail.
