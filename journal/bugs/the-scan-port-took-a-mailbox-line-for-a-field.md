# The scan port marked a known sender's mail that began with an mbox's line (M89)

**Found by** a tester, on real processes.

**How it showed.** Signed mail of a known sender got `popular` if it began with a `From ` line, as procmail pipes it.

**Cause.** That line is no field, so the header was malformed and no signature was checked.

**Fix.** The port passes over it. `From :` stays, since that is a second author.

**Test.** `TestTheScanPortPassesOverAMailboxsFirstLine` in `internal/mail/scan`.
