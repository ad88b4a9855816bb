# Users' own mail, and rescued mail, was reported as spam (F54, F56, F71)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A colleague's letter that was moved to Junk was `taken` (F54). So was a file that a mail program had left in Junk, flagged as deleted (F56).

**Cause.** Own mail was known only by SpamAssassin's header, and `report` read no flag.

**Fix.** Mail with no header of ours is a user's if its `Received` lines show a submission and no other site. At first a submission to any server passed, if the mail then came by loopback (F71). A flagged file is left out.

**Tests.** `TestMailThatCameAsKnownOrAllowedIsNotReported`, and `report.txtar` in `internal/cli`.

**Cost.** Spam that a user has deleted from Junk is not reported with the folder.
