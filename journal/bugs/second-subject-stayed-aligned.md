# A second Subject left a message aligned (M14)

**How it showed.** A stranger put his own Subject above a known sender's signed message, and it was still that sender's.
Under a second From it was not aligned, but still matched a `signer` entry.

**Cause.** A signature is on the last field of a name, and readers show the first.

**Fix.** A signature does not count if the message has more From, Subject, Reply-To or Content-Type fields than one, and than it covers.

**What remains.** [A field that the signer did not sign at all](unsigned-reply-to.md) can be added or changed, as DKIM allows.

**Cost.** None for well-formed mail.

**Tests.** `TestASecondSubjectIsNotTheSignersMail` and `TestNoSignatureCountsUnderADoubledField` in `internal/mail/scan`.

**Attacked.** A second Subject behind a tab, a NUL, a bare CR or a mailbox's `From` line did not pass Postfix or Exim as the signer's. [One that was never signed](unsigned-subject.md) did.

**Found by** a review of `2365766`.
