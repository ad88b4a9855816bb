# Four answers left a clearing out (C7, C8, C14)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** The feed missed the clearing of an entry whose scheme had been voted out (C7). `popular` and certificates never said `cleared` (C8). `/v1/remembered` kept cleared and allowed items that were only `reported` (C14).

**Cause.** Each turned a fingerprint into items in its own way, or did not look.

**Fix.** The feed and the memory share one function, which takes both schemes. The memory also leaves out the note of a reported listing, and the other two say `cleared`.

**Tests.** `TestTheFeedHasAClearingUnderASchemeThatWasVotedOut`, `TestACertificateSaysThatItsItemIsCleared`, `TestThePopularListSaysWhatIsCleared`, `TestAClearedItemThatWasOnlyReportedIsNotExported`.

**Cost.** The last column of `tallyfold popular` can read `popular, cleared`.
