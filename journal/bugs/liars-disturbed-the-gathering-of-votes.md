# Liars disturbed the gathering of votes for heads (A61 to A66)

None gave a wrong answer. The tests are in `internal/lab/ambush`.

| | how it showed | fix | test |
|---|---|---|---|
| A61 | A liar sent its true vote to another committee's gatherers. The proposer refused their sums, and ignored them for a minute | A gatherer takes only its mates' votes | `TestTrueVotesFromOutsideACommitteeSpoilNoSum` |
| A62 | A message with no origin read as one from peer 0, so that peer's junk got its carriers banned | An offence says whether it was carried | `TestJunkHeadsFromPeerZeroGetNoCarrierBanned` |
| A63 | Gatherers copied liars' made-up closing heads to all their mates, at 641 kB a second each. Putting off the turns of heads that are of no use was not enough: early ranks still had theirs | A gatherer passes on only a head that it has voted for | `TestClosingHeadsOutOfSeasonAreNotPassedOn` |
| A64 | A liar on a path cost the proposer a check in the name of every witness | Only the member at a path's end may answer on it | `TestFalseSumsInEveryNameCostOneCheckForEachPath` |
| A65 | Clocks that were set from slow to fast, within the allowed error, counted as restarts | A leap must be of over 4 s | `TestClocksThatAreSetAreNoOutage` |
| A66 | Newcomers that started under 8 s before their version were unsound in it. If they were half of it, everyone doubted | A newcomer's first start is sound with any fresh firm head | `TestNewcomersWhoStartJustInTimeMakeNoElderDoubt` |
