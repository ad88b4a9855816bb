# A Reply-To that was never signed passes as the signer's (M16, open)

**How it showed.** A stranger put `Reply-To: eve@thief.example` on a known sender's signed message, which had none. It was still taken as that sender's.
So it is with To, Cc and Content-Type. He cannot change the author, the subject or the body's bytes.

**Cause.** DKIM protects only the fields that the signer names.

**Why it is open.** Honest signers leave such fields of their own mail unsigned. The message is then, byte for byte, what a stranger could have made, so no rule can tell the two apart.
To distrust both, as is done for [the subject](unsigned-subject.md), would let liars have those senders' mail marked, which is the worse fault.
A sender can close the gap for its own mail, by naming the field in its signature even when there is none.

**What we tried.** The narrowest rule that passes the test distrusts only an unsigned Reply-To in another organisation. We counted whom it would strike among the 250 wanted bulk messages of the SpamAssassin corpus's `hard-ham-1`:
19 have such a field, from 11 of their 84 domains. That corpus has no signatures, so this is the most that could be struck. But wherever the signer leaves the field out, a known sender's newsletter would be counted, listed by its own bulk, and marked.
A relay could also learn which senders do that. It would learn nothing of one that was added by hand, and would mark the first such mailing of any other.
The same bytes must be exempt if the sender wrote them and counted if a stranger did, so any rule fails one of the two. The mail that escapes is a known sender's own text, which anyone can also send again unchanged.

**Tests.** `TestAReplyToThatWasNeverSignedIsNotTheSignersMail`, in `internal/mail/scan`, is expected to fail. `TestAKnownSenderMayLeaveItsOwnReplyToUnsigned` has the same fields from an honest sender, and passes.

**Found by** a developer who was mending or attacking the code beside it.
