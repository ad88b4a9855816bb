# One unreadable sector in the log kept a node from starting (D17)

**How it showed.** With `EIO` from one page of a log file, every start failed, even once that epoch had expired: only a running node deletes files. The other records, confirmed reports among them, were never served.

**Cause.** Replay skipped bad bytes, but gave up at a failed read.

**Fix.** After `EIO` it reads page by page, three times each. A page that still fails is damage: its records are skipped and reported, and nothing is cut off.

**On the way.** A torn record in such a page stays, and new records are synced behind it. Had the page become readable again, the tear would have cut those off. So a record is torn only if no marker follows it.

**Tests.** `TestAnUnreadableSectorCostsOnlyItsRecords`, `TestATearThatWasUnreadableCutsOffNothingLater` (`internal/node/wal`). Both use the model; no real disk was made to fail.

**Cost.** A disk that fails a page three times and then recovers costs that page's records until the next start.

**Found by** a developer who was mending or attacking the code beside it.
