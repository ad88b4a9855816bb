# `check` waited for the status, and lost the second scheme's staleness (D50, D51)

**Fixed.**

**How it showed.** While a node's disk hung, `tallyfold check` with no `--scheme` took 10 s and failed, though lookups were answered (D50).
And under two schemes it could show an item as stale in an answer that was not marked so (D51).

**Cause.** It asked `/v1/status` for the schemes, and that waits for the protocol. It merged the schemes' results, but kept the first one's epoch and `stale`.

**Fix.** It asks under the other scheme directly, and takes a 400 to mean that the network has none such. Its answer is stale if either was, and has the later epoch.

**Tests.** `TestCheckNeedsNothingButLookups`, `TestCheckIsStaleIfItsAnswerUnderEitherSchemeIs`.

**Cost.** None: a lookup replaces the status.

**Found by** a tester, on real processes.
