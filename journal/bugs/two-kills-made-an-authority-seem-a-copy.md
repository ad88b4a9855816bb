# Two kills in a row made an authority take itself for a copy (R96, R98)

**Test:** `TestTheMemoCatchesUpBeforeTheNextSave`, in `internal/authority/service`.

**How it showed.** A lone authority with slow syncs was killed just after replacing its votes, and again at the same point after its restart. It then waited for `authority resume`.

**Cause.** The memo may be one save behind. Every start saves again before it writes the memo, so a second kill left it two behind.

**Fix.** The memo is brought up to date before a save too.

**On the way** (R98, found by a tester of this fix). An authority that had been rolled back, and had just heard the others, wrote a memo for its old votes. Killed in the save, it voted at once after the restart, and forked the roster.
Only votes that are known to be the latest get a memo before the save: `TestNoMemoVouchesForTheVotesFromBeforeAnAuthorityWoke`.

**Cost.** None.

**Found by** a tester, on real processes.
