# A jury that stalled below the bar never showed (Q4)

**Narrowed.**

**Found by** a model that tested the guards against liars, and had not written the code.

**How it showed.** Of twelve members four lied and two were down. A campaign was `reported` with four holders. The liars then buried it, and it reached the bar of six. Nodes went on saying `reported`, and none was stale.

**Cause.** Only a first listing could make a juror refuse pulses.

**Fix.** A recount that crosses the bar does so too. Every juror fetches it, provers hand it to the next jury, and a first rank can have it verified beyond the ration. On real processes nodes were stale after 18.6 s, and after 14.0 s with epochs of ten seconds.

**Junk hid it.** Liars can get a recount sunk by outbidding it with loud names, and a third must not make peers stale that way. So a juror waited for none while a first rank proposed junk, which costs a liar nothing, or while many crossed.
It now appeals for one of them, which the first ranks propose and all verify whatever its names, and waits for that one.

**What failed.** With appeals as the only rule, four decoys kept all nodes saying `reported` for 49 s, where the first rule had them stale by 31 s. So both rules stay.

**What remains.** Liars who propose junk can use up the appeals, on decoys that they have mailed to a few honest relays and vote for just in time. To wait for every such recount, each juror would have to verify proofs of a third of the network at the planned rate: by arithmetic, 1.2 cores among 1,000.

**Tests.** `TestAJuryThatStallsBelowTheBarKeepsNoPeerCurrent`, `TestAJuryThatStallsBelowTheBarCannotHideBehindJunk`, `TestLiarsCannotMakePeersStaleWithRecountsThatCrossTheBar`, `TestARecountThatIsOutbidAtTheFirstRanksIsListedAndMakesNobodyStale`, and `TestAJuryThatStallsBelowTheBarCannotHideBehindDecoys`, which is expected to fail (internal/lab/ambush). `TestAFirstRankProposesOneAppealOfEachJurorApart` (internal/core/juror).

**Cost.** A new use of the Request message. Each of the first twelve ranks can have two more recounts a second verified, and one for each juror at once.
