# A twin saved a report that it never passed home (P19)

**Test:** `TestAReportOutlivesItsHolderThoughTheTwinSignedUnasked` in `internal/lab/ambush`. Scene: `seesaw`.

**Found by** the promise check.

**How it showed.** Nobody lied. A home was down for a moment. A relay was told `saved` by the twin, and stopped. The home never got the report, and items with four saved holders were not listed.

**Cause.** A twin [passes home](a-report-at-a-fallback-died-with-its-holder.md) only the reports that have asked it for a receipt. But a receipt covers all of a holder's reports in a batch, so one for other mail covered its Copies too. The holder took that, and stopped retrying.

**Fix.** A holder takes the twin's receipt only for a report that the twin will pass home. At first the holder judged that by whether it had asked. [That was not enough](a-twins-receipt-did-not-say-what-it-would-pass-home.md), and now the receipt says so.

**Not taken.** The batch's author could pass on all that its receipts cover. But an author that lies would not, and an eighth of all reports would be passed on while nothing is wrong.

**Cost.** Those reports wait for their homes' receipts: under `steady` at 48 peers, the median wait for `saved` goes from 1.5 s to 2.0 s, and the 99th percentile from 4.3 s to 5.1 s.
