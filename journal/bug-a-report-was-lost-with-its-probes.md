# A saved report was lost with its probes (S1, K2, P1)

**Tests,** in `internal/lab/ambush`: `TestASavedReportOutlivesARestartOfAThird`, `...ACrashJustAfter`, `...ARestartOnItsWay` and `...AWipedHome`; `TestProbesAreMadeAgainAfterAnOutage`;
`TestASavedReportReachesHonestMembersThatWereOut`; `TestProbesThatWereLostUnnoticedAreMadeAgain`; `TestAForgedMissingDoesNotUseUpADirectProbe`; `TestLiarsWhoSayThatEverySumDiffersCostLittleAndHideNothing`. Scene: `probe_gap`.

**How it showed.** Liars who held a home signed for a report and dropped it. The honest members were out for a few seconds, just as the holder probed. The report was `saved`, in no tally, and its item was not listed.

**Cause.** The holder took silence after a probe for success. It probed again only when it guessed, from its own neighbours, that there had been a cut.

**Fix.** Rounds (`reporter/rounds.go`) replace the guessing (`cuts.go`). While an epoch is open, the holder sends its keepers' members a sum of its reports four times an epoch, on the path and on a new detour.
One whose sum differs is probed. No answer ends the rounds. They reuse the kinds Probe and Missing, so whatever carries or drops probes treats them alike.
A sum adds digests, and not names, so that nobody can choose mail that cancels. What follows a difference is rationed, and the ways take turns, since liars can say that every sum differs.

**On the way.** The restored test of a forged Missing failed at first. A liar on the path answered for a member that had been asked directly, and so used up its one answer. A neighbour's own answer now has a place of its own.
The twin makes the given tests pass without any round, so the new ones take the twin away. Four planted bugs now also take out the twin and the rounds, which would mask them.

**What is left.** If no honest member has the report and its holder stays down, nobody honest has the data.

**Cost,** with the twin: see [the failed home](bug-holders-did-not-meet-when-a-home-failed.md). In a large network a round asks only a few members of each committee.
