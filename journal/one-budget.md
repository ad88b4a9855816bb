# The one budget: a design

**Not yet built.** This is the design for L130, C280, P12, U230 and K327, in which a fault on busy machines stops listing, and the network stays down.

## The problem

[The collapse](the-collapse.md) has six causes, and [fifteen mends](at-255bbc7b/README.md#at-full-size) have failed at full size. About 170 lines in 51 files of the core judge load for themselves. Three measurements say what a design must change:

| measured | so |
|---|---|
| With budgets cut to a tenth and no mail, [full machines stayed 95% busy](streams-across-machines.md#why-full-machines-do-not-come-back), and listed nothing | Most work is outside the budgets. Requests are charged 4 µs for 16 rows, streams are refilled nine times a tick, and provers, jurors and the hand-over each have their own |
| A budget shrinks only until a tick takes 333 ms. A head passes about ten peers, so heads were 5 to 8 s old, and a juror needs one under 4.5 s | The controller settles where nothing can be listed. Its target must come from the protocol's deadlines |
| Jurors verified 250 proofs a second, and cast next to no votes | Work is begun that cannot end |

[The first draft](trials/one-budget-first-draft.md) gave each class its own rate, and braked seals while listings were late. [An attack on paper](one-budget-attacked.md) showed that catching up would starve while pulses wait for it, and that one item could let liars hold the brake. This is the second.

## Classes

All of a tick's work belongs to one class. A role no longer asks whether the peer is pressed: it is handed a purse, and stops when that is empty. **Work takes the class of whatever waits for it.**

| class | has | share |
|---|---|--:|
| 1. heads | heartbeats, heads, updates, pleas, rosters; the lead's proposals, and verifying and serving their proofs | outside the rate, within today's limits for each kind and link |
| 2. listings | proving items with quiet holders: first proofs, the bar, counts that are owed, recalls, late proofs | 35% |
| 3. mail | own reports, confirmed ones first; the first lane; Asks, seals and receipts, with the shared rows and shelves that they await; tallies | 35% |
| 4. catching up | other late and shared rows, dealing, visits, refills, signing anew. Oldest first | 25% |
| 5. junk | the slow lane, but for rows with earned places; loud proofs | 5% |

The shares are first guesses, to be tuned at 600 nodes. What a class leaves goes to the others in this order, and one that overdraws pays in its next tick. The inbox keeps its fair queues, which bound liars within a class.

A lying third may have two thirds of the first lane within their allowances, and in the collapse most junk was proved as ordinary mail. So while class 2 or 3 has work left over, holders take turns in it, and allowances shrink towards the median holder's. Pricing a proof is charged to the link that brought it. Suspicion moves no link to a lower class.

## One rate

A peer has one rate, in CPU time a second, and a tick spends at most half of its length.

- It is cut by a quarter **of what was spent** when ticks are late and the peer's heads are over 2 s old, or when ticks are very late. That target comes from the 4.5 s that a juror allows a head.
- Otherwise it grows by a step, up to twice what was spent. Peers take their steps at different moments.
- Slow syncs and a strained median link cut classes 3 to 5 alone. The lines keep their reserve for new reports.
- No neighbour's word cuts it.

Equal cuts bring all nodes of a machine to equal rates, which binds the busiest first, and those are jurors. That is why ballots are outside the rate. Rates for each class come back only if 600 nodes show the need.

## Costs

The core has no clock, and a seed must replay. So work is charged from one table, in the place that does it: a signature, a pairing, a row read, a lookup in the index, a frame, a sync, a byte. `shelf.Store` and `rules` count their own, so no caller can forget.
The collector, TLS and HTTP are over a quarter of a node's time, and no table will have them. So the driver gives the process's CPU time to each tick as an input, as it gives the time. The peer scales the table by that.

## Ballots that end

- A voter verifies the proofs of the lead's oldest proposal first. Other ranks share a small part, in turn. It never waits idle for a proof that is absent.
- A proposal has from 64 entries up to what voters verified within `ballotTime`.
- A voter that still lacks some names them to the lead. What over a third name goes into a ballot of its own, and a ballot is split only once. So a buried item holds up nothing else, and liars alone remove nothing.
- Under load, provers only offer, and jurors pull as many proofs as they can verify. That replaces the prover's window, since no prover knows other committees' flights.

## Refusing mail

A node refuses mail only for its own backlog, or its disk. The backlog is its unsaved reports, and its own items that wait for a listing (`Outruns`). It may always be a fixed burst, and beyond that what the node gets through in half an epoch. A node that is cut off takes all that it can keep.

The pace, light mail, `overfull` and `recovers` go. The line goes where there is a window. Without one, holders must take a campaign at about one time, so we first measure listings for each accepted report.

## Versions and disks

In a network of one committee a version deals nothing, since no row changes its place. Elsewhere dealing is catching up, and takes as long as it needs. A cold shelf is read off the loop, and a checkpoint writes all its files before it syncs them together (L300, L302, L304).

## What goes

`Pressed`, `Crowded`, `Coping`, `Slowdown`, `Moment.Budget`, most of `peer/room.go`, `slow.go`, `prover/flight.go`, and the plane's `work` and `yield`. The tempo stays only as the length of beats and ticks, which saves frames and pairings.

## In what order

Each step is measured alone, with the collapse's larger shape and then `rosters` among 600.

1. Charge all work, and print it by class. Change nothing else.
2. One purse for each class, in place of the separate budgets.
3. The rate.
4. Ballots.
5. Holders in turn, under load.
6. Refusing mail.
7. Versions and disks.

Among 1,000 on 32 cores an honest node gets about 3% of a core, and needs 4.2%. No budget mends that: it only makes the overload orderly.
