# Who proposes, and when

## The problem

A jury needs someone to gather entries and ask for votes. A third of the candidates lie, all are known in advance, and every update costs every peer a pairing.
So a lying or paused proposer must cost little time, and honest ones must seldom repeat each other.

## Options

We built only the last. The figures for the others are arithmetic.

| option | why not |
|---|---|
| The design's: twelve editors relay proposals, and votes go to all twelve | A liar cannot sit on a certificate. But each juror sends twelve frames for each vote, and pausing the twelve stops the network |
| A leader, replaced when the oldest entry times out, as in PBFT | A lying leader lists the oldest entry just in time, again and again |
| **Every juror waits by its rank** | |

An entry is due at a juror after `gap + rank × round trip`. An earlier rank's proposal puts it off for one ballot, once for each rank. Each further twelve ranks wait three
seconds more, and link to the jury only when something falls due. So pausing the first twelve is no special case: rank 12 finds an entry overdue, dials, and proposes.

## What it costs (measured)

With no liars, 1,000 simulated peers make 4.8 updates a second. Under `siege` on real processes they make 7 to 9, and under `hostile` or `junk` 17. The extra ones
come from later ranks, whenever the first lacks a proof for a round trip or buries it. They shorten the tail, and are a large part of why CPU misses its target.

## What failed

- **We let any rank have votes at once,** up to its pace. Lying jurors could then collect certificates, keep them, and let thousands out together. Every peer fell behind its neighbours, and said `stale` for 11 s.
  Three rules answer that. A voter waits until a rank might have had its turn. An old update that adds nothing is remembered by name, and not passed on. And a voter verifies only a few proofs that are no news.
  The first two were not enough, since any listed item has a true proof for the next epoch. With the third the hoard was 758 updates, and nobody was stale.
  It is rationed, not ended.
- **We let the proposal that shows an idle jury to be alive carry entries.** Under a burst those sank it, and all peers went stale. It is now always empty.
