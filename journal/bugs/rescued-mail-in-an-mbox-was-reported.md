# Rescued mail in an mbox was reported as spam (F81)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** `report --spam Junk` reported letters that users had moved out of that mbox, and they were then refused.

**Cause.** A moved message stays in the file, with a flag in its header. `report` knew only a Maildir's flags.

**Fix.** It reads `X-Status` and `X-Mozilla-Status` too, but only in an mbox. Elsewhere a spammer wrote them.

**Test.** `report.txtar`, in `internal/cli`.

**Cost.** None.
