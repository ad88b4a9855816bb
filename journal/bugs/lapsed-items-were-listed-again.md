# Lapsed items are listed again after restarts (Y23)

**Open.**

**Found by** a model that tested [late proofs](../late-proofs.md), which cause it, and had not written them.

**How it showed.** One of seven members was cut off. The rest listed 20 items, which lapsed, and then restarted in turn. After the heal all 20 were `popular` again, with their true counts.

**Cause.** The returning member had missed the listings, and the restarted jurors had forgotten them. A juror that cannot tell hears a late proof, since to refuse would lose saved reports.

**To try.** Keep the lapsed entries on disk, or ask the node's memory of past listings.

**Test.** `TestRestartsInACutListNoLapsedItemAgain` (internal/lab/ambush), expected to fail.
