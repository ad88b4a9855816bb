# A tally hid saved reports, as questions took no detours (K11)

**Tests:** `TestLiarsOnTheAskersPathsHideNoSavedReport` and `TestForgedAnswersCloseNoDetour` in `internal/lab/ambush`; `TestATallyThatIsNotStaleHasEverySavedReport` in `internal/lab/sim`.

**How it showed.** Liars held a home, and in the asker's own committee had the seats of all its honest members. The tally had no holders, and was not stale.

**Cause.** A question went to each member on that member's path alone. Probes had been given detours for this very case.

**Fix.** A question also takes two detours to each member that is no neighbour, in all six committees, and the answer comes back the same way. The nonce picks the vias, so each question has new ones.
They go at once. Waiting to see who is silent would not do: a liar can pass on a member's count, and put a report of its own in the place of that member's.

A false answer on a detour earns no ban. Any mate of a via can send one through it in any member's name, so a few liars could have closed every detour for a minute.

The first test's old cases also pass by the twin alone, so it has a third, with the twin down.

**Cost.** At 200 peers a question is 292 messages, where it was 114, and each member that has reports sends them up to three times. Networks in which all are neighbours pay nothing.

**Attacked.** It held. The tests fail without detours, and with a ban for a false answer on one.

**Found by** a review of `2365766`.
