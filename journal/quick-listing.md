# A quick listing at a slow tempo

**The problem.** 1,000 peers fit one machine only at a [tempo](tempo.md) of 2 to 4, and their p99 time to flag was 5 s. The tempo slowed a first listing as much as the bulk.

## Where the seconds went

We logged each step of half of the items, in `siege` among 260 real peers on 8 cores, with `jury_size=45`. The tempo was about 2. Each cell has the mean, and that of the slowest twentieth, in seconds.

| from the first proof at a juror | before | after |
|---|--:|--:|
| to the proposal | 0.58, 2.12 | 0.40, 1.21 |
| to the certificate | 0.37, 0.73 | 0.27, 1.03 |
| to half of the peers | 0.13, 0.26 | 0.12, 0.23 |
| to 95% | 0.33, 1.25 | 0.19, 0.56 |
| flag p50, p99 | 1.6, 5.8 | 1.2, 4.0 |

That is one run each, on cores whose siblings other work kept busy, and both ask two neighbours for an update. The second run's tail is all from its last five seconds, when the cores were full.
We had expected the wheel to be the cause. But from a holder to the first juror takes only about 0.3 s.

## What each change gained

120 simulated peers, of which 30 are jurors, with the tempo held at 3. Each row adds to the one before. In calm they have 0.66 and 1.26 s, for 1.20% of a core.

| | flag p50 (s) | p99, on two seeds | CPU (%) |
|---|--:|--:|--:|
| before | 1.66 | 3.2 | 0.86 |
| a juror at work keeps ticks of 50 ms | 1.30 | 3.1, 4.0 | 0.92 |
| a fetch's timeout does not grow with long ticks | 1.26 | 2.3, 4.5 | 0.93 |
| two neighbours are always asked for an update | 1.21 | 2.2, 3.8 | 0.93 |
| the beat and the ranks' waits grow by the tempo's square root | 1.00 | 1.7, 1.7 | 0.97 |

Jurors have half of a listing's hops, and are a tenth of 1,000 peers. A liar that announces an update and keeps it had cost 1 to 1.5 s. Asking two also took the calm p99 from 1.26 to 1.15 s, and replaces the memory of suspects.

A peer does this only while it *copes*: it is not starved, nothing has waited long, and its neighbours' tempo is under 3.5.
**At first the neighbours did not count, and `TestFullMachinesRecoverFromACut` had two late items.** The jurors that coped took CPU from those that did not.

## Not taken

| | outcome |
|---|---|
| The clock of progress follows the square root too | `saved` p99 17.8 → 13.6 s, at no cost that one seed shows. It would move every retry in an overload, so we left it |
| Only the holder's wait for a receipt does | 13.7 s, for 2% more CPU. **The target of 10 s needs a tempo under 2,** where turns are not doubled |
| The driver polls for updates between long ticks | Not measured. It could save 0.15 s, and we reckon that it costs every peer a twentieth |
| A tempo step for each 8 or 10 ms of lateness, and not 5 | Among 265 and 270 real peers, p99 went from 9.6 to 3.7 s in one pair of runs, and from 5.8 to 8.3 in another. Each time the run on the busier host lost, so we kept the slack |
