# Five ways through the counting window

| | how it showed | cause | fix |
|---|---|---|---|
| W10 | An item's new home and twin were down for six epochs as a version began. Its saved report was lost, though nobody lied or lost a disk | Old keepers shed all once most partners had taken theirs | A report is shed only if the partner in its own home or twin has |
| W11 | A wiped member signed a count of 0 on the word of three of seven | Newcomers that had not caught up were left out of the committee for the version's whole life. One that is down looks the same, and may have signed | They are left out only before the version begins |
| W12 | One liar could use up every honest holder's room | A page's true reports were kept whatever their committee | Only the committee's own are. And only what came while the common half was full counts against a share, since a fallback's reports can be planted too |
| W13 | Twelve expelled keys took a member of seven to 1,119 MiB | Shares were by members, and former keys can sign with old dates | Those are counted among the holders, and the total has its own bound |
| W14 | Liars replayed the window's stamps, and had 59,513 lapsed campaigns listed again at twelve times the planned rate | Only honest provers waited for a fresh report. And the old reports' holders paid, who are honest and quiet | A valid proof has a fresh report, and the fresh holders pay for the others |

**W15** came of that last fix. Jurors chose the quietest holders, who could all be liars with old claims, and a flooder's fresh one was added, and paid. A listing took 26.5 s, and not 6. A choice was then among fresh holders only. Its test is `TestLiarsCannotHaveJurorsChooseOnlyOldReports`.

[W17](old-reports-cost-their-holders-nothing.md) has since replaced both rules of paying.

**Cost.** A report that comes after a long cut counted, but [listed nothing](a-late-report-lists-nothing.md) until holders could renew it.

**Tests.** `attacks_test.go` in `internal/core/window`; `TestLiarsCannotSwampAJuryWithTheWindowsOldCampaigns` in `internal/lab/ambush`; `TestOldReportsPayUnderSecondNames` in `internal/rules`.

**Found by** a developer who had not written the code, by reading it and then staging each.
