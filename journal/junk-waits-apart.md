# Junk waits apart

All figures are measured in the simulator. Bytes are the mean that an honest peer received.

## The problem

After [the work on slow machines](slow-machines.md), four soak seeds still failed. In each, liars flood with true claims, and honest peers have lines of 2 Mbit/s, slow cores or slow disks.
In 26353 and 21881 real items were listed, but their counts came late. In 23801 and 2061 peers went stale.

A timeline of bytes by kind showed that no one kind filled the line. Late in 26353, of 250 kB/s, proposals took 60 to 75, proofs 50, their announcements 30 and batches 20.
Updates took 1: nearly every proposal sank, and so later ranks made more.

The rule that was wrong was the ration. It calls holders loud by comparing them with the *planned* rate, 167 listings a second, which these machines cannot reach.
So junk never became loud. It shared proposals, fetches and queues with real items, though its holders were far busier than theirs.

## What we changed

Holders *stand out* if their level is over 16 times the median peer's. Liars are too few to be the median, and a burst that reaches all peers raises it too. The 16 was already in use, to part batches and proposals.

| step | rule | what it did |
|--:|---|---|
| 1 | A message about such holders is marked loud, by a bit of its header. All those share one place in a link's window. Their proofs are fetched apart, and their proposals start at 64 entries and double only when certified | Proposals fell to 13 kB/s in 26353, and more junk was listed than before. 26353, 21881 and 2061 passed. 23801 had up to 9 peers stale at once, as before |
| 2 | Marked messages have a queue of their own for the processor, of the least weight. Updates have one of the most. Fetches of proofs leave the queue of gossip | In 23801, peers with slow cores had gaps for 2 s or so, where some had had them for over 20 |
| 3 | Mates' batches wait while 256 KiB wait for the next sync | One peer in 23801 had restarted, and fetched batches faster than its disk wrote them. Updates waited behind those, and it was stale for 12 s. Now it is not |

The mark is on the wire so that a peer on a path need not price what it carries. A liar that marks falsely only chooses where its own messages wait.

We first counted whoever stands out as loud. But the guarantee covers holders up to twice the planned level, which can be more, and their entries would have shared proposals with those that jurors refuse. So they are a class of their own.

## What is left

Of the seeds up to 10,000, 96 have slow hardware, claims, and four or more `sleeper` liars. All of them pass, but two may owe that to chance: 7105 and 6481 failed after step 2, and step 3 is not aimed at their cause.

- In 7105, fast peers listed junk faster than those with thin lines could fetch it, at up to 75 kB/s of updates, and ten went stale. Nothing ties the ration to the slowest honest line.
  In 6481 a slow peer took 14 s to catch up after a cut, in a flood.
  Dropping marked messages on a link whose window is at its least made no difference to the time spent with gaps, in eleven seeds, and we left it out.
- Junk still fills the line; real items pass it. Batches are not marked, and are now most of it: up to 200 kB/s.
- A real item whose holders stand out shares the marked queues with junk. That matters only where those are full.
  We gave five of 24 peers five items a second, while a third flooded. On thin lines and on slow cores the slowest item took 11 to 13 s, and none of 122 was late. Before these changes it took 26 to 27 s, and 8 to 11 were late.
  At full speed it took 1.9 s, from 3.5.
- Lying mates can still add [22 million reports](quiet-holders.md#what-we-did-not-do). Allowing the burst for fetched batches only after a start would save a quarter (arithmetic), which did not seem worth a rule.
