# A report saved at a fallback was never counted if its holder crashed (P3)

**Tests,** in `internal/lab/ambush`: `TestAReportSavedAtAFallbackOutlivesItsHolder`, `TestReportsSavedAtTheHomeAndAtItsTwinMeet`, `TestAReportSavedAtAFallbackIsCounted`. Scene: `orphans`.

**How it showed.** A home was down for five seconds. Two holders were saved at a fallback, and crashed. Two more were saved at the home. The item was never listed, and nobody lied.

**Cause.** A fallback passed a report home once, when it came, which is when the home is down. Only the holder tried again.

**Fix.** Later holders go to the twin too, which covers the first fallback. And a fallback's members pass what it may have saved to all the item's earlier committees, every half epoch while the epoch is open (`member/strays.go`).
Beyond the twin that is every report, found again from the log after a restart. At the twin it is those that asked for a receipt.

**Cost.** At most eight times a peer's planned mail from each member, and nothing while homes work. Holders take turns at that, so liars' reports cannot use it up.

**Attacked.** The twin restarted before the home was back, and forgot which reports had asked for a receipt, so they never met the home's. Now [its batches say which](a-twins-receipt-did-not-say-what-it-would-pass-home.md) (`TestARestartedTwinStillPassesHomeWhatItSaved`).

**Found by** a review of `2365766`.
