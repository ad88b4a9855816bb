# Checks beyond the quota

**The problem.** A Pyzor check is a sighting, and was answered only once that was in the peer's log. The peer takes 1,050 new reports a second.
So with half of the digests new, a node answered 1,400 to 2,100 checks a second, and beyond that filters waited 4 s for an error. The CPU was mostly idle.
A burst thus cost every filter its verdict, and counted no more.

| option | checks a second, half of them new | |
|---|--:|---|
| wait for the peer, as before | 1,400 | |
| answer at once, and drop what the peer has no room for | 80,000 to 91,000, in an earlier trial with 200 listings, on another machine | A verdict no longer means that the mail counts |
| sync a queue before each answer | not built | By arithmetic, 64 clients and a sync of 0.27 ms allow 100,000 here, and a tenth of that on an ordinary disk |
| a mapped file | not built | It needs no system call. But a full disk is then a signal, and a hung one stops a thread that Go cannot replace |
| **write each batch's sightings to a file before its answers leave** | 47,000 by itself, with a million remembered | **Chosen.** It outlasts a kill, and is synced every second |

[each-interface.md](each-interface.md) has the later figures, and the method.

## How it works, and why

- **The peer decides.** A check goes to the backlog for a second after the peer has refused one, whether for its rate, its network or its disk. A copy of the quota in the port would know only the first.
  Checks that were already waiting go there too. Otherwise 64 clients would all be stuck behind one refusal.
- **The write has a goroutine and a limit of a second.** If it fails, that batch's answers are withheld, so a plain `OK` always means that the digest is kept. Later checks are answered, and told that they do not count.
- **Files of a thousand, the newest first.** A running campaign matters more than an old burst. A file is deleted only once the peer's log has all of it, so there is no cursor to keep, and a crash only has one file offered again.
- **A file is begun only if the peer could take all of it at once,** and is then given no faster than the fixed rate. So the backlog does not empty the bucket that the milter and the API draw on.
- **A second copy goes ahead.** In a flood a campaign's first copy is one among tens of thousands. Its second is not.
- **Only by a clock that has been compared.** After a restart nothing but the wall clock says when a sighting came.

## What checked it

`TestChecksBeyondTheRateAreCountedThoughTheNodeIsKilled` kills a real node under load, and then wants a report of every digest that got a plain `OK`.
A model that had not written the code sent 4,000 checks a second through six kills and a power cut, and found none lost of 3,200 that it sampled.

## What is left

A node that is offered 30,000 new digests a second fills its backlog in about half a minute, and then counts only what its quota allows. No design changes that.
A power cut can lose the last second. The DNS list has no way to say that a query was not counted.
