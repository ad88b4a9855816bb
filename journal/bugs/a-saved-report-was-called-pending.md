# A saved report was called pending (W305, C302, H301)

**Fixed.** **Found by** three models that had not written the code, each by itself.

**How it showed.** A call with `wait=saved` that a node was still taking when an epoch ended hung for 30 s. It then said `pending` of up to 3,684 of 5,000 reports, which `/v1/reports` had long called `saved`.

**Cause.** Since f540710b a claim is dated by when its call came. The API still looked for a report of the epoch in which the peer took it.

**Fix.** The API keeps the date that it gave the peer, and looks for that report. The same mistake was beside it: for a claim or a stamp that had waited for over an epoch, it looked in no epoch at all. `report_epoch` keeps its meaning.

**Test.** `api.TestAClaimThatWaitedAcrossAnEpochsEndIsSavedByTheReportOfItsDate`.
