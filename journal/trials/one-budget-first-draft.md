# The one budget: the first draft

It lost [on paper](../one-budget-attacked.md), and was never built.

## Classes

All of a tick's work belongs to one class. A role no longer asks whether the peer is pressed: it is handed a purse, and stops when that is empty.

| class | has | least share | gives way once ticks are late by |
|---|---|--:|--:|
| 1. heads | heartbeats, heads, updates, proposals and votes, pleas, rosters | its need, up to 30% | never |
| 2. listings | first proofs and proofs of the bar with quiet holders: looking, offering, requests, verifying | 25% | 60 ms |
| 3. mail | own reports, the first lane, Asks, seals and receipts, tallies | 25% | 30 ms |
| 4. catching up | late and shared rows, recounts, late proofs, dealing, visits, cold shelves, refills, signing anew | 15% | 15 ms |
| 5. junk | the slow lane, loud proofs, and whatever a link has been caught forging | 5% | 5 ms |

The figures are first guesses, to be tuned at 600 nodes.

**Within a peer,** `flow.Budget` runs the classes in that order. Each first gets its least share of the tick, and what is left goes to them in the same order. A class that overdraws pays in its next tick. Within a class senders take turns, as now, and catching up goes oldest first.

**Between peers,** shares are not enough, and this is where we depart from the first plan. A machine's scheduler gives each node the same, so it cuts the busiest first, and those are the jurors. Their listings would starve while 500 other nodes spent their unused shares on mail and junk.
So each class has its own rate, beyond its least share. It is cut by a quarter in each half second in which ticks are later than the class's mark, and otherwise grows by a step. All nodes on a machine see the same lateness, so junk and catching up yield everywhere before any juror's listings do. A node with its own core sees only its own work, and nothing changes for it.

The tick's length is the sum of those rates, and at most 25 ms. The least shares are of a floor of 1% of a core, so they cannot fill a machine that carries the nodes at all. Lateness is what the peer measures itself: no neighbour's word cuts a rate.

## Costs

The core has no clock, and a seed must replay. So work is charged from one table, in the place that does it: a signature, a pairing, a row read, a lookup in the index, a byte. `shelf.Store` and `rules` count their own, so no caller can forget.
A benchmark on real nodes compares the sum with the process's CPU time. **Under a fifth may be uncharged,** in calm and in each scene of the collapse. That comes first, since without it nothing else here can be judged.

## Ballots that end

- A proposal has at most what its class can verify in a beat. The lead halves that after a slow ballot, and adds to it after a quick one.
- A voter verifies the proofs of the oldest open proposal before any other. It fetches no others while its purse is short.
- A voter that still lacks some after a beat names them to the lead, which proposes the rest at once. What was named goes into a ballot of its own, so a buried item holds up nothing else.
- A prover's window of proofs applies always, and is for all committees together.
- The stand-by is called only when its own machine has room.

## Refusing mail

A node refuses mail only while its own unsaved reports are more than it saves in about half an epoch, or its disk is full. The pace, the line, light mail, `overfull` and `recovers` go.

That alone would let an overload pile up unlisted, for far longer than the two epochs in which it must be worked off. So **a keeper seals no faster than its committee's items are listed,** once its oldest quiet item has waited for half an epoch. Receipts then slow down, and holders refuse by the one rule.
