# Leaving the Go runtime alone, and taking mail at any time

## The tricks

To fit 1,000 nodes on one machine, the first daemon had about 500 lines that worked around the Go runtime
([daemon](daemon.md), [transport](transport.md)): huge pages, raw socket calls, a kernel timer for the tick, starting itself again for timer slack,
one thread, its own pacing of the collector, and a `go:linkname` around the fsync on which promise 3 rests.
A real relay runs one node. So all of them are deleted, and the lab sets what it needs in the environment.
The links keep their own epoll, which was a gain anywhere (31.7 to 5.4 ms of CPU a second, as measured then).
We did not measure the kernel timer on a lone node: nothing spoke for it but the crowded machine.

Lookups used to rely on the tick stepping aside, as there was one thread. They take no lock that a tick holds, so now they just run on another.

## What it costs in memory

Measured as the peak resident size of one real node in a roster of 400,000 (`go test ./e2e -run Largest`):

| MiB | first core, with its pacer | `GOGC=10` | Go's default |
|---|--:|--:|--:|
| taking a new roster version | under 96 | 103 | 115 |
| with a full list and tallies | 96 to 98 | 128 | 215 |

**The target of 96 MiB is missed.** There are two causes. Each member now has a 96-byte vote key, which is 37 MiB more roster.
And by default Go lets as much garbage gather as there is live heap, though most of that is a roster which never changes.
The guide advises `GOGC=10` for large networks, which is what the pacer chose for such a heap. The tests run so, and their bounds went from 96 and
112 MiB to 112 and 136. The way back under 96 is to leave vote keys on the disk, since a peer needs only its juries'. That is not built.

Later the test of a full list crept up to its bound, and failed every other run. Heap profiles showed two causes. Once all messages waited for a link's window, up to 7 MB
waited for the test's own neighbours, which echoed only with their regular heartbeats. They now count the bytes that they take, as a real one does: 129 and 133 MiB in two runs.
And when the store of past listings missed changes, it paged through the whole list, which made 630 MB of garbage. It now walks the list in place: 128 MiB in both runs.
That change alone did not help: three runs of three failed. A link whose far end is slow can still hold 1 MiB, which this test does not measure.

## Mail

The first daemon refused mail until it had an epoch, and under load held a batch for 3 s before it answered 429. Now a node logs mail in any state, at a
fixed rate, so the hold is gone. With no epoch it answers 503 after the sync, because it has no verdict to give.

Reading the rate limit showed a trap, which we did not see in a run. A batch that meets the limit halfway is sent again whole. If its repeats spent
the rate too, a client just over the limit could pay for the same first half for ever. So a repeat is free.

## What the tests from outside found

- After an exodus, `roster draft` and `roster fetch` failed against a node with no epoch, which turned "no such version" into 503. The roster calls now keep their codes.
- In the first epoch of a roster version, a tally's holders included a peer that had just left, from the old version's committee. The count was right. They are now left out.
- Three idle nodes that were given 50,000 popular items listed only 25 a second at first. We blamed the ration, and raising it changed nothing. The cause was the queue that
  serves the quietest holders first: each proof raised the price of all that waited, and pricing them again used up the tick's 1,024 looks. With looks
  budgeted by the holders that they read, the same run listed 2,500 a second.
