# One unsigned message in an mbox made any domain known (M70)

**Found by** a tester, with real Postfix and Dovecot.

**How it showed.** A stranger's message had five others in its body, each with a `From ` line and a passing `Authentication-Results`. After `tallyfold senders seed`, the domain that they named was known, and its listed spam was delivered.

**Cause.** An mbox was split at every such line. Dovecot does not escape them, and writes a `Content-Length` instead.

**Fix.** Nothing within that length begins a message. The length is ignored if it does not end at a separator or at the file's end, since elsewhere a sender may have written it. In a pipe that cannot be checked, and it is believed.

**Cost.** One more read for each message that has the field. A relay that was seeded from such an mbox should look over `tallyfold senders`.

**Attacked.** A tester got round the first fix with a folded line of one space, which was taken for the header's end, before the length. Now only an empty line is. The test has that case.

**Test.** `TestASenderCannotPlantOrHideMessagesInAnMbox` in `internal/mail/mailbox`.
