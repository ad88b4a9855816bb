# Where the window is one epoch, keep only spares

## The problem

With no window, a member forgot an epoch's reports after four more. It waited for twenty only while it saw a sign that mail was late, and [it cannot always see one](bugs/members-saw-no-sign-of-late-reports.md).
So an item whose few reports were saved far apart was never listed (U3). A longer window has no such loss, since it keeps expired reports as spares. A design review proposed to keep a window even where it is one epoch.

## What was tried

CPU is an honest node's share of a core while mail flows, under `siege --nodes 24 --epoch 10s --epochs 12 --seed 7102` on real processes. In each of three rounds the three programs ran side by side, on a machine that was busy with other work. No run broke a promise.

| | CPU (%) | memory (MiB) | U3's three tests |
|---|---|--:|---|
| As it was | 2.83, 2.79, 2.78 | 43 | fail |
| A whole keeper, as the review tried | 3.71, 3.79, 3.76 | 47 | pass, if two set-ups also drop the window's messages |
| **Only spares** | 2.99, 2.94, 2.93 | 45 | pass unchanged |

**Always keeping the member's own index and files** was tried earlier, in `057a314e`, and undone. We did not run it again. By reading, a file holds the peer's own reports, its receipts and the list's updates too, and a holder forgets its reports only with their file.
That would explain the receipts of an earlier epoch that a test then found. It would also keep every update on disk. So the reports have to move out of their epoch's file, which is what the window's store does.

**A whole keeper** ([a patch on `257be13e`](trials/late-reports/whole-keeper.patch)) costs a third more CPU here, and 56% more in one pair of runs among 64 nodes. It verifies every report, where a member takes nearly all on trust.
The lab's 1,000 nodes already fill their machine, so they would not have fitted. It also made tallies wait for the keeper: in `TestAHotItemsTallyHasEveryHolder` only 9 of 25 members signed in time.
`TestACutJustBeforeAVersionIsNoticedAfterIt` failed too, by 0.2 s, probably because the keeper's random draws moved a head.

**A whole keeper that takes reports on trust** was not built. Each member takes a few different forgeries, so all partners' sums would differ, and each would fetch every shelf from every other.

**Only spares** is what we chose. A member already has every report for as long as it counts, and is level with its mates, so partners add nothing. It moves an epoch's reports to the window's store in their last epoch, unverified.
When a renewal comes, the prover looks at the item if the spares may complete it. That costs 5% more CPU.

## What it costs

- A spare takes up to 320 bytes of memory, where the member's index takes about 60 and leaves the report on disk. A calm node now fills the bound of 192 MiB in time, unless a roster version comes first. That is more than the 112 MiB of a node among 400,000.
- At the planned mail among 1,000, the bound is only two epochs of five minutes. So beyond a sixteenth of it in one epoch, a report is kept only if its item has several holders, but too few. There an item with one report in time, and all others over four epochs late, is lost. The former rule kept it for twenty while a neighbour was silent, since its own bound did not work.
- Spares still end with their roster version (Y40), and a lost disk does not get them back.

## Wrong guesses

We first logged an epoch's spares at once. On disks of 0.3 MiB a second that held up the syncs that mattered, and in `TestTheSeedWithAWipedSlowDiskInAFlood` four peers were stale for too long.
Each sync now has at most 256 spares, so a crash under heavy mail loses those that are still waiting. The CPU above was measured before that change, and before the bound on an epoch's share.

We also first wrote the window's note in every epoch, as a keeper does, even with no spares. That record of a few bytes took `TestLargeRelaysConfirmNoMoreThanIsListedInTime` from 7,397 confirmed campaigns to 5,194, where it wants 6,680.
The note says nothing while there are no spares, so it is now left out, and the figure is as before. But what a full network accepts evidently depends on chance, and that test passes with less margin than it seems to have.

**Tests.** U3's three, `TestAVeryLateReportMeetsSpareOnes` and `TestALateReportCountsWithNoSpareOneOfAnotherTime` in `internal/lab/ambush`; two more in `internal/core/window/one_epoch_test.go`.
