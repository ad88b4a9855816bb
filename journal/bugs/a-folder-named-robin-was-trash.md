# A rescue to a folder named Robin withdrew nothing (Z304, X308)

**Found by** a model that had not written the code.

**How it showed.** The report stood, and other copies were swept.

**Cause.** The Sieve pattern `*Bin` matches any ending, in either case.

**Fix.** Whole names are matched. Sieve's `special-use` would tell a trash of any name, but Dovecot 2.3.19 does not compile it by default.

**Cost.** Sites must install the script again.

**Test.** `e2e/mail.TestOnlyAMoveToTheTrashLeavesAReportStanding`.
