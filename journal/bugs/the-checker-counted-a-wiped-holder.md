# The lab's checker counted a holder that had just been wiped (L53)

Test: the case "a holder is wiped in no time", in `internal/lab/check/popular_test.go`.

**How it showed.** Soak seed 740127 failed `listed`. One of an item's two drawn holders was wiped 38 ms after it took the mail, before its next tick. Nobody else ever had that report, and it was never `saved`.

**Cause.** docs/promises.md leaves out a holder that is unreachable in the first epoch, or has been wiped. The checker looked for a wipe only up to the moment when the promise fell due, and took a later one for an outage. In the simulator that lasts no time.

**Fix.** It looks for a wipe through that first epoch. On real processes the outage already did as much, so their checks are unchanged.

**Found by** the soak.
