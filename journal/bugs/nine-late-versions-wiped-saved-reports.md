# Nine roster versions that came late wiped every saved report (S23)

**Tests:** `TestSavedReportsOutliveMoreLateVersionsThanAreKept` in `internal/lab/ambush`; `TestAListingKeepsItsCertificateThoughItsVersionLeavesTheChain` in `internal/follower`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied. No peer could reach the authority while it made nine versions, and all worked on under the first. Then each fetched the last eight, and started again.
Saved reports were in no tally and helped to list nothing, and listed items had no certificates.

**Cause.** The version that they had been serving a moment before was no longer in the chain, so every keeper skipped its records at once.

**Fix.** A start whose log has recent records of such a version rebuilds it from the folder's past rosters, and serves it beside the others, as it would if it had not restarted (`Peer.openPast`).
So its batches are handed over, and its committees answer for tallies. A follower does the same for its certificates.

**What is left.** A node whose `rosters/` has lost that version too keeps [only its own reports](mail-taken-across-missed-versions-was-lost.md), and logs a warning.

**Cost.** Such a start rebuilds one roster, from up to 1,024 differences.
