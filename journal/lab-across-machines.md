# The whole lab across machines, and a cheaper one

Across machines the lab could not partition a network, and could not crash a third of a committee. So no run of 1,000 processes had played `hostile` or tested promise 3.
It was also dear: under `siege`, 54 machines spent 134 cores, of which honest nodes had 35. All figures below are measured, on one machine of 32 cores that others were using.

## Partitions

The nodes of a machine share its one address, so a packet filter could not tell which of them had dialled.

| option | why not, or why |
|---|---|
| an address for each node | rented machines route only their own |
| a group id for each node, and a rule on what it sends | a drop on output is reported to the sender's TCP, which then does not back off as it would in a real cut |
| that, and translating ports | connections would be tracked in every run, cut or not |
| a relay in the lab | it copies every byte |
| **a block of 16 ports for each node** | one rule on input for each side, as on one machine. The node gains a setting, `dial_ports` |

A table for 10,000 peers takes 0.15 s to install. We tried a Go library in place of the `nft` program, but its released version cannot make a table that goes when its owner dies.

## The audit

Machine 0 could have told the others whom to kill. That is remote control, and a second audit to keep as strict as the first. Instead every machine runs the one audit, and they
*meet* between its steps: each hands in a note and gets all the notes. From the same saved reports they work out the same crash. On one machine a meeting is nothing.

With the planted bug "a restart forgets the log", four machines report `saved` broken, as one does. The audit takes 21 to 28 s, of which 7 are the cut.
Most of the rest is restarted members catching up. We did not overlap it with the watch, since its faults would excuse late listings.

Meetings also replace the guessed start time and the fixed slot, which together took 52 s around a run of 80. Now a run begins about 8 s after the command, and ends with its audit.

## What cost most

| | before | after |
|---|--:|--:|
| two epochs of `siege` at 10,000 peers, for one of 256 machines (`--share`) | 658 MB, 16.5 s to print, and all of it parsed | 3.5 MB, 2.2 s |
| folders that such a machine writes, each with the roster | 3,360, since liars read each other's keys from theirs | 40; its nodes are up in 2.8 s |
| a liar, % of a core: `siege` | 3.3, 2.9 | 1.7, 1.8 |
| `junk` with claims | 9.7, 9.4 | 6.2, 5.4 |
| a runner, % of a core: `siege` | 9.0, 7.7 | 5.7, 5.4 |
| `junk` with claims | 9.4, 8.8 | 7.5, 7.5 |

The last four rows are 24 nodes as four machines, old and new in turn, twice. The gains should be larger at 1,000 peers, which we did not measure.

**Liars now check no signature.** They had shared a ledger of true ones, which helps only if a machine's liars see the same reports. With six liars to a machine they seldom do.
But no false signature should ever reach a liar. We counted: none did in 90 soak seeds, nor in `hostile` on two hops under either scheme. The ambush of each attack now asserts it.
If honest peers ever pass things on unchecked, that test fails, and liars must check again.

**The checker** was nearly quick enough. On made-up histories of `hostile` at 10,000 peers, half of its time went on reading everyone's lists once for each healed peer.
With that indexed, and each machine's copy of an attack read once, it takes 125 s of CPU and 9 GB under `claim`: 56 s on eight threads of a busy machine.
Those histories have no receipts or tallies. `go test ./internal/lab/check -bench Large -run xxx -nodes 10000` makes them.

## Tried and left

Go's monitor thread was 17% of a small honest node's CPU. Liars now get 2 ms of timer slack, which quiets it. With 0.5 ms for honest nodes too, `siege` at 24 nodes took
1.7 and 1.9% of a core, against 2.4 and 2.1% in turn without. Lookups were too noisy to compare. It would be one line in a service's unit, but it is among
[the tricks that were deleted](runtime-tricks.md), so honest nodes are measured without it.
