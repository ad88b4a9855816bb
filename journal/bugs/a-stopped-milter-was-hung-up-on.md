# A test's stopped milter was hung up on (M107)

**Found by** a tester, who ran the test under `-race` in the background.

**How it showed.** `TestAMessageThatWaitedInTheMiltersSocketKeepsItsDate` failed once, with `EOF`. Load did not cause it: 480 runs, 40 at a time on three cores, passed.

**Cause.** The test stops a child, which shared its process group. If that group is orphaned meanwhile, as when the shell that began it exits, the kernel sends all its members `SIGHUP`.

**Fix.** The child has a new group, and its errors are shown. What the test asserts is unchanged.

**Checked** by orphaning the test's group a second into its run. Without the fix it fails with `EOF`, or with a late date if `SIGHUP` is ignored. With it, it passes both ways.
