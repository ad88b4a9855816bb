# A tally that hardly anyone answered was not stale (P14)

**Test:** `TestATallyThatNoMajorityAnsweredIsStale`, in `internal/node/api`. The lab's checker holds every tally to it.

**How it showed.** An asker that was short of CPU gave `count None, holders [] and signed counts [2]` for a saved report, and did not call that stale.

**Cause.** The API called a tally stale only if nobody at all had answered. The asker's own answer was enough.

**Fix.** A tally is stale unless a majority of the committee signed counts that its reports bear out. The rule is in `answer.Tally`, so the simulator has it too; it had none before.

**Cost.** More tallies are stale: just those that already had no count, and those whose majority signed more than was shown.

**Attacked.** It held. Several tests of counts would have passed if no tally had a count; now they need one.

**Found by** a review of `2365766`.
