# Late mail died with its id, key or roster version (O9, Y2, Y4, J2, J5, J8)

**How it showed.** A relay confirmed mail in a cut. None of it counted if the relay was meanwhile dropped, had its key replaced, deleted its old key, or was off for two versions.

**Cause.** Only the keeper of the version under which mail was taken renewed it, and only as it was signed. A node that applied again ran as a follower, which deleted the old files.

**Fix.** All unsaved reports in the log join [the arrears](../one-queue-for-confirmed-mail.md), with or without a seat. A claim is signed anew if it must be. An applicant keeps those files, for up to 2,016 epochs.

**Tests.** `TestMailFromACutCountsWhateverTheRelaysIdAndKeyHaveBecome` (`internal/lab/ambush`), `TestOnlyAnApplicantKeepsTheMailThatItTookAsAMember` (`internal/follower`).

**Cost.** A former member's log grows by the list's updates while it waits to be admitted.

**Found by** three models that tested membership and a record of requests. None had written the code.
