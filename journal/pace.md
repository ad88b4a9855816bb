# The pace

**The problem.** Nothing told a holder how much the network could carry. Each went by its own ticks and receipts, and a dozen rules corrected that.
Offered 1,000 fingerprints a second, 64 peers listed at 39% of their best rate. At 300, 61% of popular items were never listed, and no status said so.

**The choice.** Each heartbeat says what its sender can afford, and a holder goes by its neighbours' median. [core.md](../docs/core.md#when-there-is-too-much-to-do) has the rules.
Earnings, earned retries, the reporter's window and congestion are gone.

Each figure below is one run, on a machine that other work shared.

## Full lines (N44 again)

Both tests of N44 had passed by luck, and flipped with unrelated changes. We traced each peer's bytes and queues, and every ballot.

| cause | rule | gain |
|---|---|---|
| One lead pushed every update down one link, which has a fourteenth of a full line. Each was fetched too | A long update is only announced on a full link | alone: under the flood, a thin peer stale for 5.1 s → none |
| What a ballot waits for queued behind batches | It weighs as much as an update | p99 after the split 12.9 → 9.1 s |
| Proposers fetched proofs that lay in their own queues | A pressed juror waits a second, and skips what it has | 12.9 → 6.8 s |
| The pace rose to 100 during the cut, and all that had waited went at once. Stuck jurors then made up to eight pulses together | A pressed peer that is cut off says the planned mail; stuck jurors keep their order | together: everyone stale for 2 to 4 s at the next epoch → none, in three seeds |

Both now pass with simulator seeds 1 to 4, the split at a p99 of 4.5 to 6.4 s.

**What failed.**
- Letting a pressed juror bear a backlog for longer before it refuses pulses (`fb017bbb`, undone in `c34a6e6d`). It mended both the split and a burst, but a stalled jury could have hidden for 54 s, where 27 are promised.
- Announcing a first proof only once it is proposed saved no bytes. A proposer that leaves its update to eight mates made all stale for longer.

## Starved processes

`siege` with 165 real processes on five cores, which others' work made noisy. The pace took 30 s to fall from 2,100 to where it held the median relay back: that one has a third of the mean's mail.
Meanwhile proofs waited 3 s at each hop, behind recounts and batches, so ballots took longer than they lived. Each new epoch handed the backlog to a jury that was stuck at once.
A tick spent under a fifth of its time on messages, since one long gap cut its budget for the next eight.

| `c27fd2c1`, step by step | stale answers |
|---|--:|
| before | 45% |
| budgets come back as fast as they fall | 42% |
| and first proofs weigh more than recounts, which wait while the pace is under the plan; ballots live 3 s longer; steeper and deeper cuts | 38% |
| and in place of those cuts, the pace goes to 1.5 times the mean holder's rate within four turns | 4%, and 8 listings a second of 13 |

We did not try the last step without the others. Single runs of this differ much: with 175 processes, four runs of nearly the same code had 8 to 52% stale.

Then `c8186595` and `d6f24a26` in turn, on seeds 11 to 13, for 45 s. All the other work on speed lies between them too. Every run broke promise 1, as the machine is too small.

| | stale answers | listed | median time to flag |
|---|--:|--:|--:|
| before | 46, 48, 50% | 384, 315, 343 | 31, 32, 35 s |
| after | 6, 12, 6% | 701, 525, 592 | 7, 17, 12 s |

**A burst still makes all stale for a while.** In the promise check's scene `overload`, 24 nodes on three cores get 24,000 campaigns in 5 s. Thousands then wait at the jury for over 9 s, and it refuses pulses.
The pace stayed at 35, held up by the floor of 0.7 below. That floor no longer holds on late ticks, and a juror with over 512 late listings halves its word.
Nodes were stale for 24 s in one run before, which broke the promise, and for 17 and 13 s in two after, which did not.

**What failed.**
- Taking a member's late first proofs for a sign (`630dd2a7`). The pace fell 10 s sooner, but lying leads make proofs as late. With 170 processes 450 items were listed, for 713.
- A floor of a sixteenth of the plan. With 220 processes 41% of answers were stale for 69%, and no more was listed. Liars could have held four times as much back.

**Left.** With 220 processes each has 2.3% of a core, and spends that with hardly any mail: on ticks, frames, heads and the liars' junk. Syncs take seconds, and all are stale. No pace mends that.

## Surges

`internal/lab/sim/surge_test.go`: 32 peers, of which a quarter lie about the pace, and two epochs of too much. It found three faults.

- A peer that ceased to be pressed went by the quarter who said most, which were the liars, and sent its whole backlog (`54c321b8`). It now heeds its own word too. The slowest listing after the relief went from 16 to 7 s.
- When a batch was late, each member with a spare made it again, and lines stayed full for 20 s at the lowest pace (`06e8f482`). At twice the capacity, the second epoch went from 9 to 12 listings a second.
- The pace went on falling while a backlog drained. It now stays at 0.7 of what was carried. At five times, the second epoch went from 41% of the best to 86%; at twenty, the slowest listing from 24 to 8 s.
  On slow cores it gained nothing and made more answers stale, so it does not hold there.

| | hops | offered | listed, of the best: both epochs | the second | stale | slowest listing, from an epoch after the relief |
|---|--:|--:|--:|--:|--:|--:|
| lines of 1 Mbit/s | 2 | 2 times | 109% | 87% | 0 | **7.2 s** |
| | 1 | 5 times | 153% | 84% | 0 | **4.9 s** |
| | 2 | 20 times | 219% | 263% | **2.5%** | **8.2 s** |
| a quarter of the cores | 1 | 2 times | **79%** | **62%** | 0 | 0.8 s |
| | 2 | 2 times | 94% | **76%** | 0 | 0.8 s |

The best is that with all mail saved too. Listings pass it when saving waits.
**The aim of four fifths, and of full speed an epoch later, is met only in part.** Our first draft asked for four fifths, and failed at 77%. The tests ask for two thirds, and a quarter in the second epoch: they guard against a collapse.

- The pace takes 6 s to fall, and the second epoch pays for what came meanwhile.
- Mail that was held back stays valid for three epochs, and keeps thin lines full. To drop it would lose reports.
- To take and log a fingerprint is a fifth of its whole cost. On slow cores, three times the capacity left 30% of the best, and eleven times none. Refusing mail would not help, as holders would not refuse the same items.

Quicker first cuts, a quicker rise, a longer limit on waits, and putting recounts off at any tight pace each gained nothing.

## Rules that went

We turned rules off together, and played 17 tests of floods and overload.
Four were not missed (`1834eb53`): a proposer's rest after a sinking, a second budget for new reports, a member's own pace for loud holders, and its pause in fetching while updates were late.
Without sparing thin neighbours, or without asking each for one update at a time, the flood of N44 fails. Without the return to 0.85 of what was carried, a surge listed up to 15% less.
`peer/slow.go` and `putsListFirst` are still two ways of putting updates first. We did not try to join them.
