# A relay that returned with a backlog was stale, and its items were listed twice (L133)

**Found by** a model that ran the promise check, and had not written the node.

**How it showed.** In `contrib/promise-check/check.py --seed 1 --scenes late_mail`, on cores that were 66% busy. After a cut of 67 s, the two relays that had not restarted were stale for 18 s, which [had a cause of its own](a-missed-listing-put-a-peer-behind.md).
Nine of their items were listed in epoch 9, and again in epoch 11 with the same count. That broke `lapses`, and did so for eight items in a later run.

**Cause.** A late report has two ways to its committee. Mates fetch it from the relay's window at the heal, and the relay renews it when its turn in the arrears comes. Provers took the renewal for a new copy.

**Fix.** If all of an item's fresh reports are renewals, a prover goes on only if it can raise what has been listed since the last real delivery.
Jurors do not enforce that. A holder that wants an item listed again need only mail it to itself.

**Test.** `TestARenewalListsNothingThatHasBeenListedWithItsReport` (internal/lab/ambush).

**Cost.** A prover looks each new item up among the lapsed entries, and reads a report or two if it is there.
