# A holder took its copy too late to count with the others (L130 e, U25): narrowed

**Found by** a model that overloaded small networks, and had not written the code. Traced by the model that made this fix.

**How it showed.** `siege` among 36 nodes on one core, with no window and two outages of 15 s, never listed 31, 55, 118 and 131 items. With no outage it never listed 24.

**Cause.** In the 15 items that we traced, no confirmed evidence was dropped. A holder's node kept its relay waiting, and the relay stamps anew at each try. With no window, a stamp that is two epochs after the others may not count with them.
One item was accepted by three holders at 43 to 48 s. The fourth was offered it at 46 s, refused it at 70 s, and took it at 106 s. Three things held such mail up:

- A starved node took 32 sightings between two ticks. Calls then timed out, and were made again (U25).
- Once a dip of the pace had refused a small batch, that waited for as long as any counts were behind, though new mail passed it. One was refused six times in 34 s.
- A restarted node confirmed nothing for 12 to 19 s, until it had an epoch. It then refused its relay's backlog, as the restart had lowered the pace.

**Fix.** The first rule is gone: refusals now do its job. With no window, an ordinary holder takes up to 10,500 reports for two epochs after a start. For two epochs after its first refusal, one that is short of CPU takes all that the relay has, if that needs under half an epoch. And one that has no epoch serves the list first.

Five runs then never listed 0, 0, 32, 56 and 69 items, and three with no outage 0, 0 and 2. Most of those builds differed a little from the last, and other work changed the core's speed. Side by side, two runs without the fix had 48 and 52, and two with it 0 and 32.
Two more, of an earlier build on a busier machine, had 34 and 421, with all nodes long stale.

**What remains.** With a thirty-sixth of a core, a node needs 5 to 8 s to read its log, and 4 to 9 s more for its epoch. The scene leaves it 15 s for that and for its relay's backlog.
To confirm mail before having an epoch, with no refusals at all, listed everything in one run. But those answers broke promise 4.

**A wrong guess.** We looked for a place where saved evidence expires. And we first told a restart by `FirstStart`, which the simulator's founders lack: every surge began with no refusals, and two scenes failed.

**Tests.** `TestARestartedNodeTakesAllThatItsRelayHasKept`, `TestALittleRefusedMailDoesNotWaitForTheCounts` (`internal/lab/ambush`). The two unit tests of the deleted rule went with it.

**Cost.** Such mail may be confirmed though it will be late. Full machines are then stale for longer, where they had left it uncounted.

[A later fix](a-starting-node-kept-mail-waiting-for-the-list.md) confirms that mail sooner.
