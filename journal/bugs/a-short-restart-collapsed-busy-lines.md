# On busy lines, one short restart made the whole network collapse (T14)

**Test:** `TestFullLinesKeepPromiseOneThroughARestart`, in `internal/lab/sim`.

**How it showed.** 24 nodes on lines of 3 Mbit/s carried 2.2 times the planned mail, which took four fifths of each line. Six were down for 2 s. The lines never drained.
45 s later every node was stale, and two fifths of the campaigns were late or never listed.

**Cause.** As in [L3](late-batches-multiplied.md), what was late was repeated, and the repeats kept it late. Simulated, retries and recounts took a fifth of a full line. The real run was not traced.

**Fix.** That of L3 and [P12](a-burst-was-accepted-and-never-listed.md): a congested peer puts off small recounts, and first retries if it has lately been overloaded.
In one run of the same case, with both put off at every congested peer, traffic fell back within 40 s, nobody was stale, all were listed within 6 s, and 99% of reports were saved.

**What the test shows.** The simulator's lines are fuller than those were: a third or more of its reports are not saved in time, with or without the restart. Without the fix 66 counts are late.
On lines of 3 Mbit/s it cannot carry that mail at all, and [collapses](../../README.md#limits) with no fault.

**Found by** a tester, on real processes.
