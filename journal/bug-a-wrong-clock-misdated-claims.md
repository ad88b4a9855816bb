# A claim taken at a start, under a wrong clock, never counted (K3)

**Narrowed.** `TestAClaimCountsThoughAWrongClockIsNeverCompared` is expected to fail.

**Tests:** `TestAClaimTakenAtAStartWithAWrongClockCounts`, `TestAClaimTakenAtAStartCountsInItsOwnEpochAlone`, `TestAnUndatedClaimOutlivesACrash` and `TestAClaimCountsThoughTheClockIsNeverCompared` in `internal/lab/ambush`; `TestClaimsAreKeptByANodeWithNoEpoch` in `e2e/outside`.

**How it showed.** A node booted with a wrong clock, and took mail before its time service had set it. The claim was signed for another epoch, and counted with no others.

**Cause.** A clock that had not been compared with the neighbours' was taken to be right.

**Fix.** Until then a claim is logged unsigned (`peer/undated.go`). Once the neighbours bear the clock out, it is dated by how long ago it came, on the monotonic clock. A mark in the log keeps a restart from signing it again.
Refusing such claims would have lost more, as the milter does not try again.

Of the three retired tests of wrong clocks, two are back, for a node that has just started; the second also has the third's slow clock. A running node that knows its clock to be wrong refuses claims, which `TestAClaimIsRefusedWhileTheClockIsWrong` holds.

**What is left.** A node that hears some neighbours, but under half, signs by its own clock after 4.5 s: liars can keep it so, and its mail must count. And if it crashes with a slow clock before comparing, nothing says when the claim came.

**Cost.** Claims of a start's first second or so leave when it is connected.
