# What protocol 7 costs under `siege`

Protocol 7 keeps [confirmed mail](one-queue-for-confirmed-mail.md) and [unlisted proofs](late-proofs.md) until they are judged, refuses mail that has no room, and says `stale` while counting is behind. Any of those could slow a busy network, or make it stale.

    tallylab trace siege --nodes 800 --epochs 2 --seed 9611 | tallylab run -

The two commits took turns on one machine with 32 cores of an AMD EPYC, which ran nothing else. Its host was shared.

| | 32c8f12 | 08022fd6 |
|---|--:|--:|
| time to flag, median, s | 1.28, 0.97, 1.08 | 1.00, 1.06, 2.31 |
| time to flag, p99, s | 2.5, 1.7, 3.0 | 2.8, 1.8, 6.7 |
| stale share | 0, 0, 0 | 0, 0, 0.0003 |
| an honest peer's CPU, % | 3.51, 3.26, 3.56 | 3.27, 3.43, 3.28 |
| its memory, MiB | 42.4, 42.0, 42.6 | 42.9, 42.9, 43.5 |
| core-seconds spent waiting for the host | 87, 4, 7 | 5, 4, 173 |

No run broke a promise. The slowest is also the one that waited most for the host; we did not show that this was its cause.

## Would the checks have found the losses?

Short random faults had shown almost none, so two checks now play long ones.

| | 32c8f12 | with the first fixes |
|---|---|---|
| `TestAllMailCountsOnceLongFaultsAreOver` | 2 of 12 seeds fail | 112 of 112 pass |
| the promise check's `long_faults`, seed 1 | `settled` breaks in 24 of 45 cases | it holds in all 45 |

That run broke `listed`, `count`, `available`, `takes_mail` and `prompt`, around a stall of a machine that other tests were filling, and the former rule `lapses`. Another run broke nothing but P11.

The scene's first three forms passed at 32c8f12. Its relays were cut off together, and one that hears any neighbour dates its mail at once. Neither check yet drops a relay, or fills the window.

## Not begun: a lease on denials

A28, P11 and T27 have since got [a lease](the-lease.md). They need a listing to be held back until no node can deny it. A node that gets only heartbeats denies for 7 s (`params.Firm`), so by reading no shorter lease passes the stricter test.
That is most of promise 1's deadline with epochs of 4 s, and longer than an entry lives with epochs of 2 s. A way round it, untried, is to show a listing at once when every member has announced it. That leaves followers out.

## Among 1,000

The commits took turns on a quiet machine of 32 cores. [The manual](../docs/performance.md#on-one-machine) has the later one's runs. These are those of 32c8f12.

| trace | time to flag, p99 (s) | violations | machine busy (%) |
|---|--:|---|--:|
| `siege --nodes 1000 --seed 9621` | 5.8 in the third | 258 `listed`, 1,430 `count`, 667 `stale`; 19 `count`, 6 `stale`; none | 91, 90, 88 |
| `churn --nodes 1000 --seed 9623` | 31.2, 8.1, 6.1 | 1,608 `listed`, 30 `count`, 444 `stale`; none; none | 92, 87, 87 |
| `siege --nodes 800 --epochs 2 --seed 9624` | 2.2, 2.2, 3.2 | none | 80, 72, 77 |

Under `churn` every item was listed in the end, by both. Our command cut the summaries of the failed runs of `siege` short, so we do not know that of them.
Three runs each of `hostile --nodes 1000 --epochs 4 --seed 9622` all ended at about 41 s, where the first cut comes, probably for want of nftables. By then 30 to 57% of the answers were stale, under both commits.
