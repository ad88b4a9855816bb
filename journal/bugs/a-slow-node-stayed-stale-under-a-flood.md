# A slow node stayed stale under a flood (P22)

**Narrowed.**

**How it showed.** In the scene `starved_flood` a third flood with shared claims, and two nodes have a thirtieth of a core. Those were stale for 13 to 45 s, so listings missed 95% of the peers. No answer was wrong.

**Cause.** A profile of such a node, and its queues in each second, showed three things.

- Its budgets were cut to a sixteenth, that for updates too. So a tick checked one or two certificates: five or six a second, while the flood made seven. The names and Inventories that it needed to be level waited up to 20 s behind other gossip.
- A certificate takes over a millisecond, and the tick had about 20 ms in a second. Even with nothing else to do, it gained little on what it had missed in a cut.
- When the flood and the starving began together, the first tick still had a full budget. It lasted 1.5 s, which counts as a pause.

**Fix.** Once budgets are under half, updates and gossip have budgets of their own that do not shrink. Up to eight certificates are checked together, in 60% of the time; if that fails, one by one, and the liar is banned.
While updates wait or the list has gaps, other work waits, but for ballots and one tick in 3 s. A tick spends at most twice what one lately has.

**What failed on the way.** With the budgets alone, the node that was cut off took 13 s to catch up, or never did. It would need no pairing for an update that a checkpoint names, but a name has only 128 bits, so a liar could find two updates with one name.

**What is left.** A node must still check what it missed, and the flood's seven a second besides. So no limit of 10 s holds for every speed of core: `TestSlowerPeersCatchUpWhileAFloodIsListed`, with a hundredth, is expected to fail.
The scene was run only on a machine that other work had filled, with its own cores 80 to 95% busy. There a thirtieth is near the limit.

| the scene's cores | runs that held | in the others, the longest time stale without an excuse |
|---|---|---|
| three, before | 0 of 7 | 16 to 45 s |
| three, after | 0 of 3 | 6 to 13 s |
| six, after | 2 of 3 | 10 s |

With a hundredth, a traced peer took one batch of eight certificates a second, and had 200 updates waiting 20 s after the heal. [Having neighbours spare it their junk](thin-lines-go-stale-under-a-flood.md) left 171 items late, not 194.

In seed 730645 of the soak claims have draws, which cost eight times as much to check, and a flood overloads the honest peers' slow cores. Those that we traced had 3,000 loud messages waiting, and no update came for 6 s.
Counts are late and some peers stale: `TestTheSeedWithAFloodOfDrawnClaimsOnSlowCores` is expected to fail. Nothing was tried for it.

Left to try: in the last seconds of catching up, a few updates wait for fetches that time out, and a sync takes up to 3 s. Those could be asked of several neighbours at once. A peer that is behind could also skip its roles' own work, which is a tenth of its time.

**Tests.** `TestSlowPeersStayCurrentWhileAFloodIsListed`, `TestAFalseCertificateAmongTrueOnesListsNothingAndHidesNothing`, `TestAggregatesHoldTogetherOnlyIfEachDoes`.

**Cost.** A slow peer's ticks are longer, and it does less as a member while it is behind. After an idle time any peer takes two more ticks to reach its full budget.

**Found by** a tester, on real processes.
