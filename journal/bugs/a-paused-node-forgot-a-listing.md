# A node forgot a listing that it had shown, after a pause (K21)

**Tests:** `TestAListingThatExpiresAsTheNodeWakesIsRemembered` (`internal/node/remember`), `TestNoLogIsDeletedBeforeItsListingsAreSaved` (`internal/node`).

**How it showed.** A node said `popular`, and within a second was paused for six epochs. On waking it denied the listing for a moment. If it was killed within an epoch, or 10,000 other items had been listed, it never remembered it.

**Cause.** The list's changes were left unread while the node was stale, and the list keeps only 8,192. Nothing made the log outlast the notes that were still in memory.

**Fix.** Changes are read at every poll, and lookups see those that are held. The log's old files go only after a flush has been tried.
If a node still misses one, it [fetches it](crash-forgets-listings.md) from others.

**Cost.** A stale node keeps its oldest log for up to an epoch longer.

**Found by** a tester, on real processes.
