# `connect postfix` changed what it had not read (X302, X303)

**Found by** a model that had not written the code, beside real Postfix.

**How it showed.** An inline rule against six spaces in a subject became one against any space, and rejected ordinary mail, even after `--undo` (X302). With `smtp inet` twice in `master.cf`, a failed `connect` copied the dead entry's `-o smtpd_milters=` to the live one (X303).

**Cause.** Values went through `postconf`, which squeezes white space, and whose `-P` merges all entries of a name.

**Fix.** [The files are edited as text](../connecting.md#changing-postfix), and `postconf` only judges a copy. Each file is replaced in one step, through any link to it. If the reload or the probe fails, both are put back. `connect rspamd` now does likewise.

**Cost.** A reader of both files, of about 250 lines. A last line with no end gets one, which stays. What 255bbc7b has squeezed cannot be restored.

**Tests.** `TestConnectAndUndoOnGeneratedSites` and `TestAConnectThatFailsPutsTheFilesBack` (`e2e/mail`).
