# A member put last what its mates left to it (L48)

**Tests,** in `internal/lab/sim`: `TestABurstThatNodesTakeIsListedAndSaved` and `TestABurstOfCampaignsIsPushedBack`.

**How it showed.** After an unrelated change, one followed report in 59 was still pending when its holding ended, 10 s after a burst. The burst had always been saved with only a second to spare.

**Cause.** In a crowded committee each report is left to the member on its holder's own path. But a backlog was ordered by the seat that a report's ticket names.
So that member put most of those reports behind others', or dropped them from a full queue, and they waited for a mate to step in or for a retry.

**Fix.** A report on its holder's own path ranks with those whose tickets name the member's seat. Six seconds after the burst 3,500 of its 80,000 reports are pending, not 26,000. Five seeds of the simulator pass.

**What failed.** Putting retries last, and a larger allowance for batches, saved them no sooner. Three other changes passed the test and left as many pending, which was luck.

**Cost.** In a backlog two members favour each report, and not one, until the committee finds itself crowded.

**Found by** CI.
