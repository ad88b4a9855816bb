# A stale tally had a count (H1)

**Found by** a model that checked a record of requests against the promises, and had not written the code.

**How it showed.** A node that woke from a pause answered `"stale": true, "count": 3`. The manual promises null.

**Cause.** The count was given whenever a majority had signed, however the node itself stood.

**Fix.** Every stale tally has a null count. It still has its verified holders. That costs nothing.

**Test.** `answer.TestAStaleTallyHasHoldersButNoCount`.
