# Two reboots, with two of seven away, stopped all tallies (J23)

**Found by** a model that attacked the fixes for restores on real processes, and had not written the code.

**How it showed.** Two members were away, and two others were rebooted. Those were not ready, and no tally was current, for the 25 epochs watched.

**Cause.** It came with [the fix for snapshots](members-that-had-lost-reports-took-themselves-for-whole.md). A rebooted member is not whole, and three whole ones of seven were too few.

**Fix.** A keeper that knows of no loss also takes the word of over a third of its committee, if they have stayed caught up. In U8 they had been cut off, and had not.

**Cost.** A bit in a page. If two thirds are rebooted or away, the wait for the absent remains.

**Test.** `window.TestRebootedKeepersTakeTheWordOfMatesThatStayedCaughtUp`.
