# Mail taken after a start in a cut was dropped (W2, H3, G1, U41)

**How it showed.** A relay started while its line was down, and said that it had taken its mail. Five epochs later the line came back. No tally had that mail, though the window was a week.

**Cause.** Until it hears a neighbour, a node logs claims unsigned. It gave those up, and their files, with the epochs that it keeps, whatever the window.

**Fix.** An unsigned claim is kept until it can be signed with its own date, and then joins [the arrears](../one-queue-for-confirmed-mail.md).

**Test.** `TestMailTakenAfterAStartInALongCutCounts` (`internal/lab/ambush`).

**Cost.** The disk that those claims take.

**Found by** four models that tested storage, a record of requests, the default settings and the journal's suspects. None had written the code.
