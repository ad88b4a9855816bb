# The trap split a spam, and bounced it (E10)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** A paragraph that began "From Monday at 9:00" had half a spam reported. The command then exited 1, and Postfix sent a bounce that named it.

**Cause.** Standard input was read as an mbox, but Postfix escapes nothing for a command.

**Fix.** With `$RECIPIENT` set, as mail servers set it, the input is one message and the exit code is never 1. A flag would have left existing aliases wrong.

**Test.** `TestATrapReportsItsMessageWholeAndNeverBouncesIt`.

**Cost.** None.
