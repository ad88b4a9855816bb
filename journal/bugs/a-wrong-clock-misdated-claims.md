# A claim taken at a start, under a wrong clock, never counted (K3)

**Narrowed** as below, and [then fixed](a-claim-was-confirmed-without-a-date.md).

**Tests:** `TestAClaimTakenAtAStartWithAWrongClockCounts`, `TestAClaimTakenAtAStartCountsInItsOwnEpochAlone`, `TestAnUndatedClaimOutlivesACrash`, `TestAnUndatedClaimIsPending`,
`TestAClaimTakenUnderASlowClockOutlivesCrashes`, `TestAnUndatedClaimExpiresWhileItsHolderIsDown`, `TestAClaimCountsThoughAWrongClockIsNeverCompared` and `TestAClaimCountsThoughTheClockIsNeverCompared` in `internal/lab/ambush`; `TestClaimsAreKeptByANodeWithNoEpoch` in `e2e/outside`.

**How it showed.** A node booted with a wrong clock, and took mail before its time service had set it. The claim was signed for another epoch, and counted with no others.

**Cause.** A clock that had not been compared with the neighbours' was taken to be right.

**Fix.** Until then a claim is logged unsigned (`peer/undated.go`). Once the neighbours bear the clock out, it is dated by how long ago it came, on the monotonic clock. A mark in the log keeps a restart from signing it again.
A node that hears some neighbours, but under half, signs by its own clock after 4.5 s: liars can keep it so, and its mail must count. It signs those claims again whenever its clock is set.
A claim is logged with the time of the node's newest update, if that shows the clock to be slow, and after a crash is dated no earlier.
Refusing such claims would have lost more, as the milter does not try again.

Of the three retired tests of wrong clocks, two are back, for a node that has just started; the second also has the third's slow clock. A running node that knows its clock to be wrong refuses claims, which `TestAClaimIsRefusedWhileTheClockIsWrong` holds.

**What is left.** A claim is lost if the node crashes before its slow clock is set, and has no update of the last two epochs on its disk. Its log is then just that of a node whose clock was right and which was down for long, whose claim must expire.
A claim that was signed under a fast clock, with under half of the neighbours heard, may count in that later epoch too; and is not signed again if the node crashes before the clock is set.

**Cost.** Claims of a start's first second or so leave when it is connected. A node that has never been connected keeps three epochs of claims in memory.

**Attacked.** With clocks that are never compared, and crashes under a slow one, which led to signing again and to the newest update's time. A node also answered 404 for an undated claim that it had taken, and now calls it `pending`.

**Found by** a review of `2365766`.

**The lost claim is K315.** `TestAClaimTakenWithASlowClockOutlivesAReboot` shows it, and is expected to fail. Its control is `TestAClaimTakenWithATrueClockOutlivesAReboot`.
