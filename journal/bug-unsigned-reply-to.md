# A Reply-To that was never signed passes as the signer's (M16, open)

**How it showed.** A stranger put `Reply-To: eve@thief.example` on a known sender's signed message, which had none. It was still taken as that sender's.
So it is with To, Cc and Content-Type. He cannot change the author, the subject or the body's bytes.

**Cause.** DKIM protects only the fields that the signer names.

**Why it is open.** Honest signers leave such fields of their own mail unsigned. The message is then, byte for byte, what a stranger could have made, so no rule can tell the two apart.
To distrust both, as is done for [the subject](bug-unsigned-subject.md), would let liars have those senders' mail marked, which is the worse fault.
A sender can close the gap for its own mail, by naming the field in its signature even when there is none.

**Tests.** `TestAReplyToThatWasNeverSignedIsNotTheSignersMail`, in `internal/mail/scan`, is expected to fail.

**Found by** a developer who was mending or attacking the code beside it.
