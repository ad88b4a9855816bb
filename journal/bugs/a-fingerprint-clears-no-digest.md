# A fingerprint clears no Pyzor digest (F49)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** One member cleared a file, and one its fingerprint. The message was `cleared`, and still a hit on the Pyzor port.

**Cause.** The digest is a key of its own, and had one asker.

**Open.** To clear it on that one's word would let a liar attach any spam's digest to a cleared letter. `TestAMessageThatIsClearedPartlyByFingerprintHasItsDigestCleared` is expected to fail.
