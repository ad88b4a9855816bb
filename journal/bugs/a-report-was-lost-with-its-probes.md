# A saved report was lost with its probes (S1, K2, P1)

**Narrowed,** as far as is possible. `TestAReportThatOnlyLiarsHaveOutlivesItsHolder` is expected to fail.

**Tests,** in `internal/lab/ambush`: `TestASavedReportOutlivesARestartOfAThird`, `...ACrashJustAfter`, `...ARestartOnItsWay` and `...AWipedHome`; `TestProbesAreMadeAgainAfterAnOutage`;
`TestASavedReportReachesHonestMembersThatWereOut`; `TestProbesThatWereLostUnnoticedAreMadeAgain`; `TestAForgedMissingDoesNotUseUpADirectProbe`; `TestLiarsWhoSayThatEverySumDiffersCostLittleAndHideNothing`. Scene: `probe_gap`.

**How it showed.** Liars who held a home signed for a report and dropped it. The honest members were out for a few seconds, just as the holder probed. The report was `saved`, in no tally, and its item was not listed.

**Cause.** The holder took silence after a probe for success. It probed again only when it guessed, from its own neighbours, that there had been a cut.

**Fix.** Rounds (`reporter/rounds.go`) replace the guessing (`cuts.go`). While an epoch is open, the holder sends its keepers' members a sum of its reports four times an epoch, on the path and on a new detour.
One whose sum differs is probed. No answer ends the rounds. They reuse the kinds Probe and Missing, so whatever carries or drops probes treats them alike.
A sum adds digests, and not names, so that nobody can choose mail that cancels. What follows a difference is rationed, and the ways take turns, since liars can say that every sum differs.

**On the way.** The restored test of a forged Missing failed at first. A liar on the path answered for a member that had been asked directly, and so used up its one answer. Now each way may say once of each sum that it differs, whatever else has been said.
The twin makes the given tests pass without any round, so the new ones take the twin away. Four planted bugs now also take out the twin and the rounds, which would mask them.

**What is left.** If no honest member has the report and its holder stays down, nobody honest has the data. No fix is possible while a majority's receipts mean `saved`: a holder cannot tell liars who sign from honest members who do, and silent liars can keep it from ever having more.
Liars must be a majority of one of the item's committees, and every path of the first try, to the home and to the twin, and every probe must be lost or meet a liar. One honest member of either is enough (`TestASavedReportOutlivesItsHolderIfItReachedTheTwin`).
The same holds if the holder and every honest member that had the report lose their disks: the network is then in the state of that test.

**Cost,** with the twin: see [the failed home](holders-did-not-meet-when-a-home-failed.md). In a large network a round asks only a few members of each committee.

**Attacked.** With restarts, forged answers and large relays. That found [S14](a-restarted-member-kept-a-report-to-itself.md) and [S15](liars-used-up-a-relays-rounds.md). A forged answer could still take a member's place on a detour that skips its path, which is mended (`TestAForgedAnswerTakesThePlaceOfNoneOnADetour`).

**Found by** a review of `2365766`.

## A second committee's receipt, tried and left out

We had a holder go on to its fallbacks after its first receipt, and say `saved` only with those of two committees. The marked test's report then stayed `pending`, so no saved report was lost.
Each running peer then took one claim, in virtual time:

| saved after 2, 10 and 30 s | one receipt | two |
|---|---|---|
| 64 peers in four committees | 64, 64, 64 | 0, 64, 64 |
| the same, with a random third down | 29, 43, 43 | 0, 16, 43 |
| 24 peers in two committees, with 8 of one down | 11, 16, 16 | **0, 0, 0** |

Asking both at once would mend the delay, but not the last row: a third that is silent stops all saving, against promise 6.
Nor does it end the bug. Among 64, the majorities of two committees are 18 peers, who can all lie. Only receipts from over a third of the roster must include an honest one, and that load is not polylogarithmic.
And the brief says that a report *is* saved with a majority of its committee, and has it outlast a third of that. Here over half lie.
