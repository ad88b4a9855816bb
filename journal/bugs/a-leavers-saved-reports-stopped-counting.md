# A leaver's saved reports of its last epoch stopped counting (S22)

**Tests:** `TestALeaversSavedReportCountsInBothItsEpochs` in `internal/lab/ambush`; `TestAClaimIsUnderTheKeyThatItsHolderHadAtItsDate` in `internal/rules`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied, and nothing failed. A relay was told `saved` in its last epoch on the roster. Three others got the same mail in the next. The tally had three holders, and nothing was listed.

**Cause.** A report was true under a version only if its holder was on that. So the leaver's was not [handed over](saved-report-dropped-at-roster-change.md), and a tally left it out.

**Fix.** For the epoch before a version's first, the holders are also those of the version before (`Version.HolderKey`).
`TestOnlyWhatIsStillTrueIsHandedOver` rested on such a report being false, and now has drawn claims too.

**Cost.** It changes the protocol. A liar that is expelled can make reports that count in the new version's first epoch, as it could before the old version's jury. They need the same evidence as any, and it has no vote or seat.
