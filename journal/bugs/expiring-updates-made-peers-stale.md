# Updates that were about to expire made every peer stale (A22)

**How it showed.** Liars showed late ranks 32 hoarded updates just before their entries expired. All 23 honest peers went stale.

**Cause.** Those ranks were owed the updates, and voted for no checkpoint without them. The rest got them after the entries had expired, set them aside, and would not have so many named.

**Fix.** When an epoch begins, a peer stops owing the unnamed updates that no longer add anything.

**Test.** `TestUpdatesShownAsTheirEntriesExpireMakeNobodyStale`.

**Cost.** None known.

**Found by** a review of the fix for A11.
