# `why` gave the wrong reason for a swept message (Z308)

**Found by** a model that had not written the code.

**How it showed.** Of mail that came as bulk and was then reported, it named no report.

**Cause.** It looked for later reports only if the message had had no score, and by rules of its own.

**Fix.** The node gives each copy the finding that now makes it spam, by the [one verdict](../one-verdict.md), and `why` shows both.

**Cost.** None.

**Test.** `e2e/mail.TestTheMilterWhySweepAndWatchAgree`.
