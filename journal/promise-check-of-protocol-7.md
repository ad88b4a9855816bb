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
