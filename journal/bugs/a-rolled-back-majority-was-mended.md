# Members that had been away let a rolled-back majority vouch (Q400, Q402)

**Open.** **Found by** a model that had not written the code, among seven real nodes.

Four of seven saved a report without the other three. They were then booted from snapshots (Q400), or went back from spare machines (Q402). A tally lacked the report, and was not stale.

**Tests.** `TestThoseWhoWereAwayLiftNoDoubtOfAMajoritysSnapshots` and `TestThoseWhoHaveYetToBeRemindedOfAFailBackMendNobody` are expected to fail.
