# Requeued mail lost its mark (F24)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** After `postsuper -r`, a spam was delivered with no header.

**Cause.** [The fix of U11](a-forged-header-passed-by-other-ports.md) had `pickup` remove the header. Requeued mail passes there just as a local user's does, but is shown to no milter.

**Fix.** `pickup` keeps a header that has a score. Whoever forges one while the milter is down harms only their own mail.

**What remains.** A header with no score is still lost. To keep all of them, `pickup` must have no rule, and local mail must wait whenever the milter is down. That would hold back the very alert that says so. So two promises conflict here: that mail is delivered while the milter is dead, and that a forged header is removed.
A secret in the header would not settle it, since every local user reads delivered headers, and `header_checks` sees one line at a time.

**Tests.** `TestRequeuedMailKeepsItsMark`. `TestRequeuedMailKeepsItsHeader` is expected to fail.

**Cost.** Three more settings.
