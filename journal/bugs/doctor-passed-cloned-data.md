# `doctor` passed a node that refuses its data (D20)

**Found by** a tester who attacked the fix for D16, on real processes.

**How it showed.** With another peer's `data/`, the node would not start, and `doctor` exited 0.

**Cause.** `doctor` never read the folder's mark.

**Fix.** It makes the node's own two checks, for another peer's data and another network's.

**Cost.** None.

**Test.** `TestEachAilmentIsFoundWithItsFix` in `internal/node/doctor`.
