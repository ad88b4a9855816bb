# The default network let four liars list anything (P8, N20, N21)

**Narrowed. What remains cannot be fixed.**

**How it showed.** On real processes with claims, over 11,000 items were listed that nobody had been sent. With stamps, a newsletter
that one honest peer had was listed once three liars had mailed it to themselves. The brief says "whatever the bad peers send".

**Cause of the first.** `init` made a network of claims unless told otherwise.

**Fix.** It makes one of stamps. With no source it stops, and says what each scheme gives and costs. The guide founds and rehearses
a network of stamps, and its ten-minute trial names `claim`. Test: `TestScripts/schemes` (internal/cli).

**Why the rest is impossible.** Let T be the honest holders that a listing may take. Take two runs. In the first, a set S of T honest peers
holds an item, and a third of the peers lie by silence; promise 1 demands a listing. In the second, the peers of S lie, run the honest program as if they held it,
and nobody else does. Each other peer receives the same bytes in both, so it lists the item in both, and no honest peer holds it.
With claims they need nothing to do that (N20). With stamps they must really be delivered the item, which they can
arrange by mailing it to themselves through the gateways (N21). Only knowing who lies would tell the runs apart.

Nor does `stale` help, as it does for most bugs. The peers would say it in both runs, for as long as the liars like, and in the first that breaks promise 1. So promises 1 and 2 conflict, if promise 2 counts only honest holders.

**What that leaves of the brief.** Promise 2 counts the liars that hold an item too. Claims that liars could have made give only [`reported`](../popular-and-reported.md), and with stamps each false holder costs a real delivery.

**Test, expected to fail.** `TestLiarsCannotListWhatHardlyAnyHonestPeerHolds` (internal/lab/ambush), under each scheme.

**Cost.** Founders must choose gateways to trust, or name `claim`. In a network of stamps a relay with no source key counts no mail.

**Attacked.** The guide's rehearsal, and its trial without Postfix and systemd, were run as printed, with `follow` and `join`. Each gave what the guide says.

**Found by** a review of `2365766`.
