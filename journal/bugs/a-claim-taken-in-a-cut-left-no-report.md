# A claim taken after a restart in a cut left no report (K36, K37)

Test: `ambush.TestAClaimTakenAtAStartInACutLeavesAReport`.

**How it showed.** A node restarted while cut off, and took a claim. Three epochs later it was current, and said that it had no report for that epoch, which it still answered for.

**Cause.** Such a claim is logged unsigned until the clock is borne out. It was dropped once it could no longer be sent, which is two epochs before reports stop being answered for.
And while it waited to be signed, it was a report only of the present epoch.

**Fix.** It is signed as long as its epoch is kept, and until then is a report of the epochs in which it counts.

**On the way** (K37, found by a tester of this fix). The claims that could no longer be sent were signed first, and at 1,000 a second the live ones closed behind them. They now wait apart, and come last; a second tester found that those from the log, after another restart, did not. Test: `TestClaimsThatCanStillCountAreSignedFirst`.

**Cost.** A node that has been cut off since its start holds its unsigned claims in memory for five epochs, and not three.

**Found by** a tester, on real processes.
