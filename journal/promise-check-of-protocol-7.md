# The checks from outside, under protocol 7

## The promise check, seed 3090301

All scenes ran at `460834a6`, two at a time on four cores, at times beside other tests. It failed. These scenes broke a rule of the documents, or did not finish.

| scenes | rule | cause | played again |
|---|---|---|---|
| `blackouts` | did not finish | a power cut passed for a restore (Y91) | held |
| `clearings_rollback`, `slow_anyhow` | `late`, `lapses` | lost disks listed an item again (Y90) | those rules held. `complete` then broke once, which [a further fix](bugs/a-lapsed-entry-ended-a-new-ones-lease.md) may have mended; two more runs held |
| `frozen`, `full_juror`, `long_outages` | `remembered` | [a fetched note hid an earlier one](bugs/a-restart-put-held-listings-in-the-memory.md) (Y61) | that rule held |
| `twin_down` | `listed` | [two rounds and a lease](bugs/the-lease-left-no-time-for-two-rounds.md) (Y93) | broke again; held with the fix |
| `long_outages` | `takes_mail` | light mail was refused for a second after the majority came back | broke again; held with [the fix](bugs/survivors-refused-light-mail.md) |
| `overload` | `takes_mail`, `available`, `doubts` | recovery took 37 s, where 20 are promised. Other tests shared its cores | held on cores of its own. There 32c8f12 never listed some of the burst |
| `upgrade`, `slow_upgrade` | `agrees` | the check: it asked the lease of the earlier release | held |
| `late_mail`, `long_faults`, `reported`, `juries` | `doubts`, `remembered` | the check: it did not see a held item shown, if it had stopped asking, if two leases followed each other, or if the node was cut off | the first and third held; `juries` was only judged again |

By the brief alone, `bare_heads` broke too: with 43% down, two nodes that had lost their disks waited for clearings, and flagged nothing. The other such cases are P8, and the declared overload.

## The outside check, seed 90211

It [had failed](bugs/the-outside-checks-did-not-know-the-lease.md) on three cores. On seven, with most of the fixes above, it held.

## Calm networks

`steady --epochs 4 --seed 9630 --window 1h --scheme claim` ran once at each size. Among 7, no answer was stale, as under 32c8f12. Among 36 none was, on four cores, of which the nodes used 1.3.
We had first run 36 of each release on the same two cores, which overloaded both. Protocol 7 then broke `listed` 428 times, `count` 12 and `stale` 3; and 32c8f12 178, 103 and 1.

## The promise check, seed 4010901

All 79 scenes ran at `94255b76`, on ten cores. It failed in three, which were not played again.

| scene | rule | what was seen |
|---|---|---|
| `turnover` | `caught_up`, 4 of 53 | a list lacked an entry just after a start, [perhaps Y110](bugs/a-caught-up-list-lacks-a-recounted-entry.md) |
| `overload` | `takes_mail`, 2,550 of 8,329 | 429s that the documents do not excuse |
| `slow_anyhow` | `prompt`, 8 of 19,828 | answers took 5.5 s, while the clients too were up to 3 s late |

Of 500 soak seeds from 4010000, one failed (Y110).

## `hostile` among 1,000

`hostile --nodes 1000 --epochs 4 --seed 9622` ran three times at each commit, in turn, on 32 cores. **Both collapse, and protocol 7 is worse.** No run broke `count`, `not_listed`, `saved`, `once` or `epoch`. Whether the unlisted items would have been listed after the runs' ends is not known.

| | 32c8f12 | `94255b76` |
|---|---|---|
| items that never reached 95% of the peers | 3,173, 287, 4,197 | 5,212, 4,275, 4,506 |
| violations of `listed` | 8,060, 6,480, 6,150 | 5,240, 6,853, 6,331 |
| stale answers, % | 90, 73, 83 | 92, 77, 78 |
| accepted a second, of 14,108 | 13,154, 13,918, 13,867 | 8,884, 11,732, 12,067 |
| CPU, s | 5,244, 5,339, 5,772 | 6,688, 7,077, 6,410 |
