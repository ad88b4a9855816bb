# The scan port kept an mbox's first line if it named no sender (M106)

**Found by** a tester of the fix for M89, on real processes.

**How it showed.** A known sender's mail was marked if it began with `From ` alone, or with two spaces and a date.

**Cause.** The pattern asked for a sender after one space, so the line stayed, and the header was malformed.

**Fix.** Both forms are passed over, at no cost. `From :` still stays.

**Test.** `TestTheScanPortPassesOverAMailboxsFirstLine` in `internal/mail/scan`.
