# A short stall hurried no round (N84)

**Test:** `TestACrowdedHolderMakesAgainTheProbesFromBeforeAStall`, in `internal/lab/ambush`.

**How it showed.** A busy holder's probes were lost, and then its updates for 7 s. The first protocol sent the report again within 14 s of the end. The second took 14.6 s, and 13.95 s if the holder was not busy.

**Cause.** A holder hurried its next round only if it was cut off, or its list was 9 s old. After a shorter stall it waited for the regular one, a quarter of an epoch later. The report was then counted, in time for promise 1.

**Fix.** It hurries a round whenever it stops being stale (`Peer.judge`).

**What failed.** With five rounds an epoch the test passes too. That is a quarter more probes for ever, so it was not kept.

**Cost.** One more round after each such stall. At most one is hurried in a quarter of an epoch.

**Found by** bringing the retired tests back.
