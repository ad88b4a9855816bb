# A relay that was cut off across two roster versions lost the mail that it had accepted (S20)

**Tests,** in `internal/lab/ambush`: `TestMailTakenWhileVersionsWereMissedIsCounted`, `TestMailIsFiledUnderAMissedVersionThatHasEnded`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied. One relay of eight was cut off while two versions began. It accepted 20 deliveries just before the heal. Once it was current it answered 404 for all of them, and none of their items was listed.

**Cause.** A report is logged under the last version that its holder has. When the later ones came, the peer stopped serving that one before it had filed the reports anew.
A start skipped those of a version that it no longer had, or had no key for. And reports were filed anew only under the version in force, though they might count only under one between.

**Fix.** A peer's own reports outlive their version. They are shelved when it is no longer served, or is unknown at a start, and are `pending` until they are filed under the version of their date (`peer/refile.go`).
Reports are filed under every later version that governs an epoch in which they count.

**Not taken.** To go on serving the old version would keep its links and its rounds, and would not help a start that lacks it.

**Cost.** About 50 bytes for each shelved report, for a few ticks.
