# Ported tests

No fault test is dropped with the rule that it tested. Each one that has been renamed, restaged or removed since
commit 958722a has a line here. The last column gives the finding of a second reading, made apart from the change.

| test at 958722a | what it protected | what does so now, and what changed | as strict? |
|---|---|---|---|
| `e2e.TestOnTwoCoresNoTestYieldsToOtherWork` | tests that yield the processor starve on a busy machine | It still checks `make test`. `make test-long` and `make race` now go through `internal/ci`, where `TestSimulationsYieldOnlyBesideTimedJobs` checks that simulations yield only if timed jobs run beside them, as they do in `make race`. | not yet read |
| all tests on real processes | the promises, on real sockets and files | The same tests. In CI their folders are now in memory, so a sync takes no time; `make test` by hand and `make test-growth` still use the disk. `TestScenarios` and `TestRosterChangesUnderLoad` take their size from the machine's cores and not the job's, so it is as before. | not yet read |
| `authority/service`: the 20 tests that now call `inVirtualTime` | votes, restarts, old disks, liars and records, among real services | The same bodies, deadlines and assertions, under `testing/synctest`, with TLS and HTTP over connections in memory that take 0.2 ms. Work and syncs now take no time; `e2e/growth` still has them. The tests of floods, memory and probes keep real sockets. | not yet read |
| `service.TestAnOlderProgramIsRefusedByName`, `verify.TestAReceiptOfProtocol2IsNotCalledFalse` | the wording with which never-released programs and their receipts were refused | Removed with those wordings. Both are still refused. | not yet read |
| `service.TestAMemoUnderAnotherNameVouchesForNoSnapshot` | a memo under another name must not vouch for a snapshot | The same, but the first memo is another user's, and not a never-released program's. | not yet read |
| `ambush.TestOffersOfNothingCostNothingOnceTaken` | offers of nothing must not cost something in every tick | The same scene and limit, by the thread's processor time in place of the wall clock. A count of the fetcher's steps would miss a cost anywhere else in the tick. | not yet read |
| all of `ambush` on the drivers `network`, `arena` and `town` | each its own weak spot | The same tests, names and limits, on one driver, with rules by purpose. Their peers send the same frames in the same ticks: see [scenes](scenes.md). A rule that meets no message now fails its test | not yet read |
| `ambush.TestAMemberNeverTakesMoreMemoryThanItReckons` | the bound on a member's memory | The same five cases. Their names now give a purpose, and not a kind | not yet read |
| `growth.TestNetworkOutlivesItsFounders` | deadlines while a network grows, loses half and recovers | It stays. `sim.TestANetworkOutlivesItsFoundersInTime` also asserts its deadlines for listings, counts, receipts, epochs, waves of `stale` and readiness, at every peer. That has no authorities, change of key or move, and does not check that mail is taken at the first try | not yet read |
| `milter.TestNoReaderSeesABccHoweverManyThereAre` (M98) | no reader sees a `Bcc` | No longer expected to fail. It wants such a message refused, where it wanted every line removed; two more shapes | not yet read |
| `milter.TestEveryBccIsRemovedUpToTheLimitsOfPostfix` | removals are bounded | The same, but the padded header's fields are empty, since with addresses it is refused | not yet read |
| `e2e/mail.TestMailThatPostfixHandsOnHasNoBccHoweverManyThereWere` | Postfix's own checks remove what the milter leaves | The running milter must refuse the message. It is then sent with the milter stopped, so it is not checked for our header | not yet read |
| `node.TestPyzorNeedsANetworkOfClaims` | that setting stops the node | `cli/testdata/refusals.txtar`, through `run` and `doctor` | not yet read |
| `judge.TestOnlyAlignedMailThatWasFoundUnlistedTeaches` | what teaches | `TestOnlyAcceptedMailThatWasFoundUnlistedTeaches`. Its unaligned case is in `scan.TestTheNodeIsToldOnlyOfAcceptedMailThatWasAligned` | not yet read |
