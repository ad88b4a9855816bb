# Late proofs

**The problem.** Evidence expired by the clock, whether or not a jury had judged it: in [an overload](bugs/saved-reports-expired-unlisted.md), [a split](bugs/a-count-completed-in-a-split-needed-its-holder.md) and [a stall](bugs/a-stalled-jury-was-forgotten.md). The prover's page has the rules that we chose. Of the options below, only those with figures were built.

## Who keeps the evidence

- **The holder,** by renewing saved reports, as before. That needs the holder, and being stale then makes more work.
- **The juror,** by handing its cases on. In a large network the next jury is other peers, and a restart loses the docket. So the docket stays a cache.
- **The member, by keeping whole epochs** while any item of theirs is unlisted. One item of junk would keep every epoch.
- **The prover, one proof for each item.** We chose this. It is copied to a later file of the log before its own is dropped, so the disk has no more than memory has, and no record is needed for a debt's end.

## What a late entry says

An entry has one epoch, which said both when the reports counted and when the listing lapses. A late one needs two. To call its count today's would break promise 2, and to let it lapse by its own epoch would list nothing.
So `counted_in` stays true, and `late_by` says how much later it lapses. With a long window neither matters: the reports still count today, and the entry is an ordinary one.

At first a juror knew a case by the epoch from which it lives. Seed 102165 of the soak then listed eight old holders as today's: a liar could leave the lateness out of a proposal. A case is now known by the epoch in which its reports counted.

## Replays

The need for a fresh report kept liars from proving old items again. Now the list keeps a hash and a count of what has lapsed. The node's week of past listings would not do, as it is outside the core, and on the disk.

Jurors who have missed listings cannot tell a replay. If they refused, a restart of all would lose every debt. If they waited for such a case, five of twelve who return from a cut would refuse pulses for ever. So they hear it, propose it apart and never wait for it. The price is that liars can list a true item once more after most jurors have restarted.
