# A jury that stalled below the bar never showed (Q4)

**Narrowed.**

**Found by** a model that tested the guards against liars, and had not written the code.

**How it showed.** Of twelve members four lied and two were down. A campaign was `reported` with four holders. The liars then buried it, and it reached the bar of six. Nodes went on saying `reported`, and none was stale.

**Cause.** Only a first listing could make a juror refuse pulses.

**Fix.** A recount that crosses the bar does so too. Every juror fetches it, provers hand it to the next jury, and a first rank can have it verified beyond the ration. On real processes nodes were stale after 18.6 s, and after 14.0 s with epochs of ten seconds.

**What remains.** Liars can get a recount sunk by outbidding it with loud names, and a third must not make peers stale that way. So a juror waits for none while a first rank proposes junk, and a lying one can do just that. A full fix would keep the cheapest crossing proof beside the highest, as is done for first proofs. We did not build that, since every juror would have to verify proofs of a third of the network at the planned rate.

**Tests.** `TestAJuryThatStallsBelowTheBarKeepsNoPeerCurrent`, `TestLiarsCannotMakePeersStaleWithRecountsThatCrossTheBar`, and `TestAJuryThatStallsBelowTheBarCannotHideBehindJunk`, which is expected to fail (internal/lab/ambush).

**Cost.** Each of the first twelve ranks can have two more recounts a second verified.
