# A relay that returns with a backlog says that counting is behind (L133)

**Found by** a model that ran the promise check, and had not written the node. It is open.

**How it showed.** In `contrib/promise-check/check.py --seed 1 --scenes late_mail`, on cores that were 66% busy. After a cut of 67 s, the two relays that had not restarted were stale for 18 s, and all others current. That broke `available`, `listed`, `count` and `renews`.
Nine of their items, listed by renewals in epoch 9, were listed again in epoch 11 with the same count. That broke `lapses`.

**Cause.** Not proven. `Prover.Behind` counts the time for which its peer was cut off. The cause of the second listings is unknown.

**Tried.** In `weighBacklog`, cap that time at the time since `cutAt`. In one run no node was then stale for too long, and one item was listed twice. But those cores were only 40% busy, and the rule applies only to a machine that is pressed or holds mail back.

**Test.** Only that scene, which CI does not run.

**Since then,** the time spent stale [has been fixed](a-missed-listing-put-a-peer-behind.md). The second listing remains.
