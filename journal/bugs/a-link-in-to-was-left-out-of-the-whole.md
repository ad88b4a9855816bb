# A link that `To` repeated was left out of the whole (F25, F32)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A phishing copy added a link with an `@`, and named it in `To`. Its reports got the original refused.

**Cause.** The new key left out any token with an `@` that the recipients' fields had. A first fix excluded slashes and colons, and a query got past that.

**Fix.** Only a plain address is left out.

**Test.** `TestNoTwoMessagesWithOtherLinksOrFilesShareTheirWhole`.

**Cost.** None.
