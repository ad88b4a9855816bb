# An allowed fingerprint stopped allowing its message (F2)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The fingerprint of a `suspect` header was allowed. Once that message was listed itself, it got 550.

**Cause.** The keys of hints were matched with the allow list only while the finding was a hint.

**Fix.** They are matched whatever the score, and for reports too.

**Test.** `TestAFingerprintFromAHintGoesOnAllowingItsMessage`.

**Cost.** A spam that borrows an allowed trait is allowed at that relay.
