# One sound witness too few leaves peers stale (U19, U45): open

**Found by** [the third soak](../long-soak-third.md), and seed 88 by a model that ran seeds 1 to 500.

**How it shows.** Peers say `stale` of unlisted items for up to 39 s of a minute, with no excuse. They go on flagging, but the checker counts no list that is stale, so promise 1 fails too.

**Cause.** We logged every head of the four seeds. In each the members are odd in number, and the honest ones that kept running are one short of a majority.

| seed | members | liars | honest, and restarted | sound votes at most |
|---|--:|--:|--:|--:|
| 88 | 47 | 15, who vote late | 9 | 23 |
| 8300796 | 31 | 10, silent | 6 | 15 |
| 8301476 | 29 | 9, who vote only for their own heads | 6 | 14 honest ones |
| 8310321 | 19 | 6, silent | 4 | 9 |

So the silent and the restarted are a majority, which could have listed something during the outage. That is [P42](half-of-the-neighbours-were-no-majority.md), with liars in place of the absent. The promises excuse a doubt only from one peer more.

**Two attempts,** with each of which all four seeds pass:

| tried | outcome |
|---|---|
| A firm head takes one sound vote fewer, and half of the neighbours vouch | A wrong answer. `TestAllButAMajorityDoNotVouchForWhatThatHasShown` has the numbers of the last seed, with honest peers for the silent ones. What they had shown is denied |
| That, and a bare head takes one vote more | In that test a bare majority flags nothing any more. It breaks promise 5 to keep promise 4, and no flags are worse than no denials |

**Expected to fail:** `TestTheSeedWithLateLiarsAndOneSoundWitnessTooFew` (internal/lab/sim). Seed 8300796 passes by its draws, and no fix made it do so.
