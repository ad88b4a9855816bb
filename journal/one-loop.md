# One repair loop

**The problem.** A holder had probes after a receipt, rounds of sums, sweeps by name, and slides, each with its own state.
Among 1,000 peers they made some 2,400 routed messages a second at each, by arithmetic, and 21 to 23 kB/s of bodies, as measured.

**The rule.** A probe is answered only if something is wrong, and each of the three answers has one remedy: see the protocol.
The ways are those of before, so [the odds](../docs/security.md#a-stranded-holder) are too.

| change | what it deleted |
|---|---|
| A carrier that does not hear the next peer sends the probe back | The answer to every sum, a sixth of all these messages. The holder's lists of who had yet to answer, who was silent and where reports had slid, and the rules for when silence counts. A probe that an overloaded queue drops no longer makes reports slide |
| A report is named by 8 bytes of its digest, and not by 16 of its item | The salted sum at the end of each probe. The member's read of its log, and its check for a forgery in that place: a forgery has another name. One SHA-256 wherever an item is looked up |
| Sums have 16 bits, and an epoch that is left out has none | Half of a round's bytes. A difference is missed on one way in 65,536, where a liar is on over half of all ways |
| One function picks detours, for receipts and for rounds | The second |
| A round is made in a few ticks | Its spreading over a quarter of an epoch |

## What it gained

By itself (`35b95ed7`), one simulated run each: 168 peers with committees of 21 and 20 links, under load.

| | kB/s before | after | the busiest peer, before | after |
|---|--:|--:|--:|--:|
| `siege` | 196 | 188 | 264 | 256 |
| `cunning`, whose liars say that every member is down | 239 | 240 | 299 | 402 |

We take the last figure to be a large relay's: each of its rationed terms can now come back from four fallbacks.
Among 1,000 real peers, with other changes, the bodies of probes and answers fell from 23.3 to 11.7 kB/s. Their headers add about 6, by arithmetic.
A peer receives 1,570 probes a second among 1,000, and 3,010 among 10,000 (`BenchmarkAHoldersSecond`). With five-minute epochs, rounds are a fifteenth as many.

**A member with an empty disk** was sent 4.3 MB of copies in 20 s, batched them again, and went stale. It now answers no sums while its mates are filling it, for half an epoch at most.
Lying mates can use that to put its repair off by two rounds. It still answers terms.

## What we did not build

| idea | why not |
|---|---|
| Sums after a receipt, in place of terms | A holder nearly always has another report on its way to that committee, so they would differ. Sums up to a date mend that only if stamps come in order |
| A vector for each carrier, which it transposes | It saves only the first hops' messages, some 0.06% of a core by arithmetic: two in five are on their last. A via could no longer skip the path to a member that is its neighbour. A merged message mixes lanes, so a liar's probes could crowd out an honest holder's, and each mend for that was a second fair queue. Leaving repeated headers out of a frame gives nearly the same bytes, for every kind |
| Running sums | The salt must be new after the forgeries are in. A holder's terms at a member are a cache line or two with short epochs, and rounds are rare with long ones |
| The member answers with the terms that it has | Three messages in place of five, but a short probe would buy a long answer, and a large relay's needs paging |
| Retries in the same loop | A probe asks whether one member has a report. A retry needs a majority's signatures, soon |
| No pledges, and no passing on | Those are for a holder that is gone for good |

**It is hardly shorter.** The reporter went from 1,270 lines to 1,215, and the member's end grew by a table of terms. [Stacked receipts](stacked-receipts.md) then added 75.

## What failed

- **Sliding at the first probe that came back.** Reports then reached the next fallback before their home had recounted, so it took the list to be short, and batched them all. It now takes two rounds, as it did. A campaign that begins while members have long been down can still wake a fallback in that way, as before.
- **Rounds in step.** Peers that start together made their short rounds together, and the same race was lost again. The first round's time is now drawn.
