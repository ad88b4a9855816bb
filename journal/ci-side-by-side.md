# CI's jobs side by side

**Problem.** `.ci/run` took 25 to 29 minutes on 32 cores, and refused two of four submissions for tests that live by the wall clock.
It ran the simulations first. Then it queued four timed jobs behind one lock, which left most cores idle, while the mail tests ran beside them unlocked.
Of ambush's 323 tests, 311 ran one after another: 18 minutes, on a busy machine.

## What there is to do

Measured on a machine whose other cores were full:

| | core-minutes |
|---|--:|
| sim and ambush | 129 |
| sim under the race detector, `-short` | over 30 |
| unit tests; and under the detector | 3; 10 |
| growth | 12 |
| a scenario of 48 nodes | 5 |

The timed jobs mostly wait, and need about twice the cores that they use. Giving the simulations cores of their own too would not fit in the 384 core-minutes of twelve minutes.

## Chosen

- **Each timed job has its own cores, loopback and folder in memory.** With four other jobs on its six cores, growth drew 65 complaints, and a scenario broke promise 1 in 359 of 409 cases. A disk that stalls for 3 s [does the like](bugs/the-growth-test-failed-in-ci.md).
- **Simulations run on all cores in the idle class,** which gives way at once. Beside 200 such threads, a sleeping thread on a timed job's cores was woken at most 64 ms late.
- **Each simulated test has a process,** the longest first. One starts only while a core is idle, since the longest takes five minutes of a whole core.
- **The mail tests are three jobs.** As one they took 534 s, of which 250 s were one test that waits for Unbound.
- **Twenty tests of the authorities run in virtual time.** The longest fell from 49 s to 7 s, and the package from 120 s to 52 s. Tests of floods and memory need real sockets.

The price is that in CI no test on real processes waits for a disk. The simulator has slow disks, `internal/node` has stalled ones, and `make test-growth` uses the real one.

## Making the simulations cheaper

Little is to be had in the lab. In a profile of seven simulations, the peers' own `Tick` and `Receive` took 71%, the collector's workers 10%, and delivering frames 3%. Signatures are already stand-ins.

| seconds of CPU, one run each | a cut-off peer | slow peers in a flood | memory |
|---|--:|--:|--:|
| as it was | 18.3 | 49.5 | 1 |
| `GOGC=400` | 16.6 | 44.6 | 2.4 |
| huge pages, by `madvise` on the heap | 17.1 | 47.7 | 1.1 |
| both | 15.6 | 44.0 | 2.3 |

CI sets `GOGC=200`, as thirty processes run at once. Huge pages gain too little for a trick on the runtime.

## The race detector on the simulations

With the new counting plane CI took 18 minutes, and 82 of its 470 core-minutes were the short simulations under the race detector. A simulation has one goroutine, so the detector could find only what two simulations share.
All the short ones now run without it. The soak's test, which plays several side by side, also runs with it.

Leaving the curve libraries out of the detector took a test of the authorities from 14.6 to 9.3 s of CPU. We did not take that, since a race on a shared key or batch would show inside those libraries.

## A crash inside the race detector

Twice a unit test died with `ThreadSanitizer: CHECK failed`, in `mail/scan` and in `node/remember`. We passed over the first.
Go 1.26 gives all timers of a `synctest` bubble one race context, and two threads can run them at once (Go issue 78156).
The quick packages that use bubbles now run on one thread under the detector, which goes by the order of events and not by their overlap.
`internal/node`, `node/link` and `authority/service` also have tests by the wall clock, so they keep their threads, and could still meet it.

## A proof that was refused too soon

At `cc5c7c65`, `TestExportedFilesAreVerifiedOffline` failed once. A wiped node had been current for under a second. It remembered a listing, but `explain` answered 410.
By the code, a note can come before the walk has fetched its summaries; we did not reproduce that. The call now waits up to 2 s for a fetch to end. The test is unchanged.
