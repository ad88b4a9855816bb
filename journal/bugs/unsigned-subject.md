# A subject that was never signed passed as the signer's (M15)

**How it showed.** A known sender's message had no Subject, or a signature that left it out. A stranger added his own, and the message was still `known`.

**Cause.** [The rule against a second Subject](second-subject-stayed-aligned.md) allowed one of each field, signed or not.

**Fix.** A signature does not count if the message has a Subject that it does not cover.

**Cost.** Mail from a signer that leaves its own Subject unsigned, against the advice of RFC 6376, is counted as unsigned.

**Tests.** `TestASubjectThatWasNeverSignedIsNotTheSignersMail` in `internal/mail/scan`.

**Found by** a developer who was mending or attacking the code beside it.
