# Two kills in a row made an authority take itself for a copy (R96)

**Test:** `TestTheMemoCatchesUpBeforeTheNextSave`, in `internal/authority/service`.

**How it showed.** A lone authority with slow syncs was killed just after replacing its votes, and again at the same point after its restart. It then waited for `authority resume`.

**Cause.** The memo may be one save behind. Every start saves again before it writes the memo, so a second kill left it two behind.

**Fix.** The memo is brought up to date before a save too.

**Cost.** None.

**Found by** a tester, on real processes.
