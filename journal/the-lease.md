# The lease: a listing is shown only when nobody can deny it

**The problem.** A node that was cut off denied for 4.5 s what the rest had just listed (P11), and so did one that woke from a short pause (U7). The smaller side of a split listed what the larger then denied until the heal (A28), and two roster versions denied each other's listings (T27).
We had called these impossible. A model that judged that claim, and had not written the code, showed that they are not, if a node says `stale` of a listing for a while. Its trial took 25.6 s to flag, and only where epochs last a minute.

**What we built** is in [the manual](../docs/heads.md#the-lease). Among 34 peers in virtual time, the time to flag went from 0.55 s to about 8 s.

## What we tried

| rule | result |
|---|---|
| The whole guarantee, 21 s after a head | The trial's. It also stops a denial behind liars, but breaks promise 1 at epochs of 10 s |
| 7 s after the last head that left the entry out, with heads that name only what is 2 s old | 10.1 s. So proposers now name an update after a ballot's time, and 2 s at most |
| Holding higher counts back too | Three counts were late in `TestFullLinesKeepPromiseOneThroughARestart`. A count is no denial, so only a new status waits |
| A lease of half an epoch, for every denial | Shorter than today's heads are apart on thin lines. So a node that hears half of the whole network keeps its 7 s: it would notice a cut in 4.5 |
| Dating the wait by the head that first names an entry | Heads form no chain, so after a restart another came first, and a node held back what it had shown (seeds 102165 and 102397). It now goes by the update's date |
| Showing a new version's listings only after a closing head, as the trial did | A roster change during a doubt then stopped all flagging for two epochs (roster seed 2). Half of the old members' votes on a bare head now do as well |
| Showing only the entry that a head names | A node that catches up skips an update that adds nothing, and so showed nothing (seed 104409) |
| Refusing mail sooner, by the length of the lease | In a burst, 299 items were late in place of 24: they fall due when they are offered |

We did not build a short cut for when every member has the entry. Followers deny too, and nobody knows them all.

## Costs

`siege --nodes 400 --epochs 2 --seed 9611` ran on real processes, with the two commits in turn on a quiet machine. No run broke a promise, and the stale share was 0 in all. The later commit has the rest of protocol 7 too.

| | 32c8f12 | 65fdefc |
|---|--:|--:|
| time to flag, median, s | 0.89, 0.77, 0.76 | 8.72, 8.62, 8.45 |
| time to flag, p99, s | 2.5, 1.9, 1.3 | 9.9, 9.7, 9.7 |
| an honest peer's CPU, % | 3.38, 2.71, 2.71 | 3.09, 2.93, 2.77 |

- Every listing is 5 to 8 s later, and its item is `stale` meanwhile. At epochs of 10 s that is a quarter of promise 1's deadline, and under 4 s it is all of it.
- Nothing new is shown while no majority of the witnesses votes.
- An update with entries has a new kind of record in the log. Earlier releases' records are shown at once, as they were.
- An entry that expires before it is shown goes to the memory all the same.

## The finders' scripts

Those that wait a fixed few seconds for a listing no longer reach a verdict. With 8 s more, those of X2, X3 and X7 pass, and so does that of O15 without its wait. H14's allows 8 s for `popular`, which came after 10.5.
Those of H10, H12 and U7 wait for the very listing that is now held. H2's passes.

## What is left

- Liars who are a node's only way to the rest could outlast it (U7). [The long lease](the-long-lease.md) came of that.
- A split over a roster change that lasts sixteen epochs, or a majority that is written off (D37).
