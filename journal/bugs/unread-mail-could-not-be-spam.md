# One reported spam in seven could never be `spam` (Z307)

**Found by** a model that had not written the code.

**How it showed.** Of 250 reported spams, 34 exact copies were at most `suspect`, and none of those was swept.

**Cause.** Mail with some text that could not be read had no key of its whole.

**Fix.** Its key is of its subject and the bytes of its body. Such mail is spared, so that never has it refused. No other message's key has changed.

**Cost.** One SHA-256 of such a body. Mail over 8 MiB, or with a letter in its header, still has no key.

**Test.** `fingerprint.TestMailThatWasNotAllReadIsKnownByItsBytes`, `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`.
