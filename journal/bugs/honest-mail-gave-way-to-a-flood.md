# Honest mail gave way to a flood (P67)

**Test:** `TestAFloodDoesNotSlowThePaceBelowTheHonestMail`, in `internal/lab/sim`.

**How it showed.** In the promise check's scene `throttled`, on starved cores, every honest node's pace sank to its floor of 3.4 a second. Quiet relays held back 8 s of mail, and two items were never listed.
The simulator then played one trace: 15 peers with the planned mail, the honest ones on slow cores, and five liars who share 10,000 claims an epoch. Each cell is one run, with 153 items due.

| not listed in two epochs | speed 0.03 | speed 0.01 |
|---|--:|--:|
| 958722a | 0 | 75 |
| 951c4ecf | 25 | 124 |
| the same, with `throttle` | 48 | 119 |

**Cause.** The flood keeps peers behind, so they lower the pace. Only honest holders keep it, and the flood gets the room that they give up.

**Fix.** A peer does not lower its word while most of the reports that it takes come from holders who send over twice the pace, and only by small steps for 10 s after that.
The pace settles near half of what the flooders get, and the fair queues do the rest. At speed 0.03 all 153 are listed again, with `throttle` too. We did not play 0.01 again.

**Cost.** In a flood the pace is no brake below that level.

**Found by** the promise check.
