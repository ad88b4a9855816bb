# Batches kept a slow disk behind (L45)

Its test has passed since [the pace](../pace.md). What follows is from before that.

**Test:** `TestTheSeedWithAWipedSlowDiskInAFlood`, in `internal/lab/sim`.

**How it showed.** In seed 730281 a peer with a slow disk was wiped during a flood. For as long as it fetched batches, it said "the disk is behind" about every other second: over 6 s of a minute.

**Cause.** Batches waited only once 256 KiB were unsynced. With the flood's shares and updates on top, each sync took about 2 s. An update waits for two, and is allowed 3 s.

**What was tried, and undone.** After a sync of over 750 ms, batches waited from 64 KiB on. The seed passed. But where every sync takes 0.9 s however little it writes, the limit never lifted:
14 real nodes saved 3 of 36 reports in 30 s, where they had saved all. That is worse than being stale.

**Left to try.** Lowering the limit only for as long as that shortens syncs.

**Found by** the soak.

**Since then.** The test has passed from `c70611f7` on, with [the pace](../pace.md). No rule was aimed at it, and it is one seed, so the fault may only have become rarer.
