# Holders did not meet when a home failed (S3, P6)

**Narrowed.** `TestAnItemIsListedThoughOnlyLiarsWhoSignAreLeftOfItsKeepers` is expected to fail.

**Tests,** in `internal/lab/ambush`: `TestOneLiarCannotHideAFailedHome`, `TestAHolderInALargeNetworkFollowsItsFailedHomes`, `TestLiarsReceiptsKeepNoReportFromBeingCounted`, `TestAnEarlyHolderFollowsTheLaterOnes`, `TestLiarsCannotHideThatBothKeepersHaveFailed`. Scene: `held_home`.

**How it showed.** A home's honest members were down, and its items were never listed. Liars' receipts, new or replayed, kept holders from the fallbacks. At 400,000 peers holders could not afford to ask at all.

**Cause.** Each holder had to notice the failure by itself, from receipts, which liars can make.

**Fix.** Every report also goes to its first fallback, the home's twin, which counts and proves as the home does. So nobody has to notice one failed committee, and `homes.go` is gone.
If hardly any member of either answers a round, the holder adds the next fallback. A fallback waits up to two seconds before it proves, or the jury would get every proof twice.

**On the way.** With the twin alone, an early holder was lost when both failed, which the old rule had handled in small networks; and the large network's test passed only by the luck of its seed.
So members answer every round, and a silent committee is asked more widely. That test's stand-ins now answer rounds.

**What is left, and why no rule ends it.** Neither committee has an honest member up, and liars are a majority of one. They give receipts and answer every round, so each holder sees what it would if they were honest.
It could be sure only by sending every report to more peers than can be liars or down, which is over a third of the network. More keepers would only lower the odds, at some 60 kB/s each.

**Cost,** of this and the rounds, on one simulated run of 130 peers each, before and after:

| | kB/s received | CPU | time to flag, p99 | `saved_share` | `stale_share` |
|---|--:|--:|--:|--:|--:|
| `steady` | 117, 187 | 3.00%, 3.44% | 1.68 s, 1.60 s | 1, 1 | 0, 0 |
| `hostile` | 260, 323 | 4.33%, 4.75% | 3.48 s, 3.45 s | 0.9990, 0.9985 | 0.0375, 0.0385 |

Those runs were made before fallbacks waited to prove. With that, and with other fixes of the time, `steady` took 176 kB/s and 3.55%. Members store twice as many honest reports.

**Attacked.** Answers to rounds are unsigned, so liars hid that both keepers had failed. They cannot make receipts for the holder's other mail, so three timeouts in a row now count as silence too
(`TestLiarsCannotHideFailedKeepersFromARelayWithOtherMail`). At 130 peers that takes `silent` from 125 to 131 kB/s, and `hostile` from 312 to 325.

That left holders with no other mail, which is most of them among hundreds of thousands. To call a committee failing unless a majority answers cost 161 kB/s under `silent`, and only moved the bound:
with a third lying, over half of all paths have a liar who can answer for the dead. So such a holder no longer has to notice anything. While its keepers give it no receipts, it asks the later fallbacks
in each round whether the item's other holders have come (`reporter/lookout.go`). Liars can add answers to that, but can take no honest one away.
It costs five names of 16 bytes for each such report and round, and nothing while a keeper gives receipts. At 400,000 peers that is, by arithmetic, some 170 short messages a second, beside the rounds' 270.

**Found by** a review of `2365766`.

**Closed since.** [Slides](../slides.md) have replaced following and lookouts, and `TestAnItemIsListedThoughOnlyLiarsWhoSignAreLeftOfItsKeepers` passes.
