# Liars who cost time, and a stranger at the port

Five of the [faults found from outside](outside.md) needed a liar or a stranger. Each now has a test, which we ran
against the node of `bc6911a` first. All figures are measured, on a shared machine, unless they say otherwise.

| | test | before | after |
|---|---|---|---|
| F8 | `TestFetchedJunkCannotFillATick` | 12,288 reports checked in one tick | under 1,000 |
| F8 | `jam`, 100 bundles and `shared`, on 36 real processes | 46 violations, stale 51% of the time, 33% of a core | none, never stale, 1.6% |
| F10 | `TestAStrangerCannotKeepANodeOut` | no epoch after 40 s | passes |
| F11 | `TestMatesCannotFillAProversLink` | the proof never leaves | the same: an expected failure |
| F12 | `TestEditorsCannotLearnWhatAJurorChecks` | a count 28% too high certified in 3 of 4 draws | in none |
| F13 | `TestOffersOfNothingCostNothingOnceTaken` | 60,000 offers took an idle tick from 4 µs to 2,700 | from 5 µs to 11 |

## A stranger at the port (F10)

A node allowed 256 incoming handshakes at once, and refused the next. It learnt who had dialled only at the
end of one, so anybody could hold them all.

| Option | Why not |
|---|---|
| more places, or a shorter wait | it raises the stranger's price from 21 connections a second to some hundreds |
| a share for each address, or places kept for the roster's | a botnet has many addresses, and a stranger may share a neighbour's |
| end the oldest handshake | a handshake takes a round trip, and seconds on a full machine, so a modest flood ends them all; and each of the stranger's costs us a key exchange and a signature |
| send a challenge to be signed | it cannot be copied, but the neighbour again waits a round trip among strangers |
| **the dialler's first bytes are signed** | an eavesdropper can copy them |

We call those bytes a *knock*. It follows TCP's own handshake at once, so a neighbour waits among strangers for
next to no time; and there the oldest of 1,024 makes way for the newest. A true knock leads to a place that
only that neighbour can use. A copy can hold that place only until the neighbour's next knock, which has a later
date. A shared secret would be cheaper to check than a signature, but each pair would need one for every
pair of keys during a change of key. We weighed these options by reasoning, and built only the last.

One trap: a node that is busy accepts a thousand connections before it reads any, and would turn a neighbour
out with its knock unread. So a connection is looked at once more before it goes.

What is left is to flood the machine itself, which no program on it can prevent.

## Work in a tick (F8, F13)

A prover chose 16 of an item's holders, found them false, sorted all the rest and chose again, with no
bound on the holders that an item could have. Now a holder must be on the roster. That alone would have
left a liar many items in real peers' names, so the checks that forgeries cause are also capped at 256 a tick, and a turn
that reaches the cap goes on in the next. Ending the turn there would have let junk keep real items waiting for minutes.
We did not convict the mate that served the junk: an honest one may have stored it unchecked.

Every tick visited every offer that had yet to be asked for. Now such offers wait in a line at their source, and only its head is looked at.
A lower cap on offers was no answer, since an honest mate may have that many.

## What a juror checks (F12)

A juror kept one secret order of holders for the epoch, so that a repeated proof cost it nothing. But each vote told
the editor which false holders came late in that order, and the published odds assumed a new draw each time. Now
it is one. Checking every report would make counts exact, and cost about twice as much ([checking-less](checking-less.md)).
We did not measure what the new draws cost at 1,000 peers.
