# A short spam that poses as a notice is not marked (F77)

**Open.** `TestAShortSpamThatPosesAsANoticeCanBeMarked` (internal/mail/fingerprint) is expected to fail.

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A spam of 44 words that ended "your prize is ready" was `spam` at 32c8f12, and only `suspect` after the upgrade.

**Cause.** [The fix of M160](one-persons-unsigned-mail-was-marked.md) spares short mail with such a cue, and anyone can write one.

**Why it stays.** Without that rule, seven kinds of true notice were marked. We hold that to be worse.
