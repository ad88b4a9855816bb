# Copies that met within the window are not listed if a cut outlasts the first (Y40)

**Fixed,** unless a roster version begins after the first copies have expired, or their room is needed.

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** With a window of 12 epochs, two of seven relays saved 20 campaigns. Two more had them ten epochs later, in a cut that lasted another seven. None was ever listed.

**Cause.** Members dropped a report four epochs after it stopped counting, so the late ones met nothing. Until then, provers looked only at the epoch of an item's latest report or renewal.

**Fix.** Members keep expired reports for as long as a proof could have them, and no others need the room. When an old report comes, provers look at the epochs in which it counted with some that have expired.
On seven real processes all 20 were listed 7 s after the heal, and without the fix not in 45.

**Wrong guesses.** We had thought that there was no memory for this. The planned mail fills only half of the room that goes to whoever comes first.
Our first tests cut the last two holders off together, and passed without the fix: between them they had all four reports in time, and made a debt.

**Cost.** Up to a day of further reports in memory and on disk, or 2,016 epochs where no versions are made. They never take a store past 384 MiB. Each is logged again every 32 epochs.
`TestAReportCountsOnceUntilItsWindowEnds` demanded an empty disk after the window, and now does so after the next version.

**What remains.** No report that expired before a version began is true under it, so its jurors must refuse the proof, even one that is already a debt. To hear it they would need the former version's window, which is a change of protocol.
A flood that fills the store also pushes the expired reports out.

**Tests.** `TestCopiesThatMetWithinTheWindowAreListedAfterACutThatOutlastsIt`, `TestLateReportsMeetThoseThatHaveExpired`, `TestLateReportsMeetNoneThatHadExpiredBeforeThem`, and `TestLateReportsMeetThoseThatExpiredBeforeARosterVersion`, which is expected to fail (internal/lab/ambush). `TestExpiredReportsStayUntilTheyAreUselessOrInTheWay` (internal/core/window).
