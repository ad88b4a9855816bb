# Checking less

## How we knew

At 1,000 peers under `siege`, on 21 machines, 63 honest nodes' profiles put 49% of their CPU in
signature checks, and 24% in one place: jurors checking evidence. We had estimated a third of that. The
estimate had a slip in it; 2,800 campaign reports a second, at 17 µs, on a sixth of the peers, is 8 ms/s.

## The jury

Nearly all of those reports are there for the *count*, which the promise gives 25% of slack, and not
for the listing, which takes four.

| Option | Saves | Why not |
|---|---|---|
| A smaller jury | in proportion | at 80, one epoch in 2,400 is captured |
| One signed Merkle root for many stamps | nearly all the CPU | a path makes each report four times as long, for all 21 members |
| A succinct proof (ALBA) | little | with a gap of 1.25 it takes over 100 openings, and most proofs are shorter |
| Batch the checks by their common key | perhaps half | we would be writing the verification equation ourselves |
| **Each juror checks 24 reports, picked in secret** | about half, by the Zipf sizes | the count is no longer exact |

A sample that the prover cannot foresee is much stronger than one that it can grind, and jurors
have no need to agree on it. 24 true reports are more than T, so a listing is as certain as before.
A count that is a fifth false gets past one honest juror in 200, and needs about 30; one that is a
twentieth false will pass. The odds are in `3af02e5:docs/security.md`. Editors still check everything, or
a prover could slip one forgery through and have an honest editor blamed. So does a sampled network,
where a few false tickets can move an estimate.

The version that checks all is `9336349`, and the one that samples `de8ab7e`. Run side by side on one
machine at 1,000 nodes, both ran out of CPU, so that told us nothing. In later profiles jurors' checks were 2 to 7% of
a node's CPU, but those are of other machines and loads, and are not a clean comparison.

## Receipts

A holder checks four of a bundle's eleven receipts as they come, and all eleven before it says `saved`.
In two runs of the same trace on one full machine, with other changes between them, receipts went from
9.4% of a node's CPU to 5.3%. The price: a lane's end that forges one signature is caught after three bundles
on average, and until then some reports wait for a client's question before they are sent again.

## Provers

A listing takes a second or more to come back, and every member whose turn fell in that time
checked and sent the same proof: 9% of the CPU at 700 nodes. Now two members in three let their first chance go by.

That made counts late, and we first blamed the overload. A unit test showed the other cause: an editor
that skipped its slot threw away the proofs that only it had. With five copies of each, nobody had noticed.

## Claims

On a `claim` network fakes are true, so there is nobody to convict. Ranking real items first kept them
from being buried in the simulator, where computing is free. On real processes the jury then spent
all the room that was left on fakes, ran out of CPU, and broke promise 1 (1,174 violations at 200 nodes).
An item whose holders are *all* in ten times as many proofs as an average relay now gets only a trickle.

## Not signatures

| Change | Evidence |
|---|---|
| 2 ms of timer slack | Go's monitor thread polls every 20 µs after each wake: 6.2% of CPU before, 3.7% after |
| One thread, not two | 9% less CPU at 60 nodes ([daemon](daemon.md)); a lookup may now wait for a tick |
| A sync at most every 250 ms | not measured alone |
