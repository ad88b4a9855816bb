# A short stall hurries no round (N84): open

**Test:** `TestACrowdedHolderMakesAgainTheProbesFromBeforeAStall`, in `internal/lab/ambush`, is **expected to fail**. `TestACrowdedHolderProbesAgainAfterALongOutage` passes.

**How it showed.** A busy holder's probes are lost, and then its updates for 7 s. The first protocol sent the report again within 14 s of the end. It now takes 14.6 s, and 13.95 s if the holder is not busy.
`TestProbesThatWereLostUnnoticedAreMadeAgain` has a stall of 12 s, after which it takes 5 s.

**Cause.** A holder hurries its next round only if it was cut off, or its list was 9 s old. After a shorter stall it waits for the regular one, a quarter of an epoch later. The report is then counted, in time for promise 1.

**Fix tried.** With five rounds an epoch the test passes. That is a quarter more probes for ever, to save a moment, so it was not kept. Left to try: hurrying a round whenever the holder stops being stale.

**Found by** bringing the retired tests back.
