# A trial in the manual deleted a site's reports (Z306)

**Found by** a model that used the package as a new postmaster would.

**How it showed.** After the README's commands, "Try a network behind Postfix" failed, and its closing `rm -r` deleted the real node's folder.

**Cause.** The trial borrowed the package's folder, and took it to be free.

**Fix.** The manual no longer has that trial. [The rehearsal](../../docs/founding.md#a-rehearsal-on-one-machine) keeps to an empty folder and to ports of its own.
We read each other `rm`, `mv`, `cp` and redirection in the manual. Three would have overwritten a site's own files for Rspamd, and now ask or append.

**Test.** `TestNoCommandOfTheManualDeletesOrBorrowsThePackagesFolder` (`e2e/ops`).

**Z309.** The command that reports a whole folder read only `cur`. It now reads `new` too.
