# Mail is scored at the certificate, and listed after the lease

**The problem.** [The lease](the-lease.md) made a node let spam pass unmarked for 8 s after it had verified the listing. A model that measured the product, and had not written it, sent 150 copies in 15 s through seven relays. Only 68 were marked, from 8.2 s on.

## Four ways around the lease

That model built all four on 546f15f5. The three that lost are patches on that commit in [trials/time-to-score](trials/time-to-score), beside its timer and its liars, who withhold seven of eight votes for heads.
These are median seconds until 95% of the honest nodes flag, with a third lying, in one run each on four cores of a shared machine. The simulations have three sites, round trips of 100 ms and 1% loss.

| design | real, 7 | real, 34 | simulated, 7 | 100 | 1,000 | CPU at 1,000, % | the nine tests of the lease |
|---|--:|--:|--:|--:|--:|--:|---|
| 546f15f5 | 7.9 | 8.0 | 8.1 | 9.5 | 9.5 | 0.73 | |
| a short lease: 1.5 s, and heads every 0.5 s | 2.6 | 3.1 | 3.0 | 4.7 | 4.8 | 0.97 | 3 fail |
| revoking, with heads every 0.5 s | 5.2 | 8.1 | 2.0 | 10.0 | 10.6 | 1.09 | 3 fail |
| no hold: a denial is true as of its head | | | 0.69 | 0.75 | 0.70 | 0.74 | 7 fail |
| **scoring at the certificate** | 0.45 | 0.50 | | | | | all pass |

**A short lease** cannot be shorter than the longest gap between heads, which includes a ballot and proposers that fail. Those runs had no stale answer. But with the simulator's clock errors, losses and slow disks, nodes were stale 5.4 to 10.2% of the time among 100, and nine of 15 runs broke a promise. The old code broke none, and was never stale.
In a slice of 400,000 peers, the time from proof to flag fell only from 11.8 to 6.9 s. Leases on heartbeats were not built: they are sound only where all are neighbours, since elsewhere a group that is cut off renews itself.

**Revoking** lets only a head's signers deny, and shows an entry once all recent signers have acknowledged it. With no liars it took 1.1 s among 7 real nodes, and 1.6 s among 34. But liars who vote now and then keep their right to deny, and force the full wait. Followers never acknowledge, so it was unsafe for them too.

**No hold** is the old bug: a peer that was cut off denied a listed item after 550 ms. To make a denial wait for the next head was not built. By arithmetic every unlisted message would wait 0.7 to 2.7 s, and the milter gives up after 2.

**Scoring at the certificate** leaves the lease alone, so `popular` still takes 8 s. It gains nothing for consistency: a peer that was cut off denied an item for 2.3 s while the rest scored it. That harms nobody, since neither side scored that mail before.

## What we built

A lookup stays `stale`, and gains `"remembered": {"age_s": 0, "certified": true}`. An older client takes that for a memory, which scores and refuses nothing.

- The trial's header said `remembered`, and scored 2. Ours says `popular` with no count, so installed filters give it the 3 that it is about to have. A new word would have scored nothing in them. The milter has always needed a count to refuse.
- The trial left out entries that are only `reported`, which in a network with the default trust is how most campaigns begin. They now score their 1 at once, and keep it while a node is in doubt.
- The trial looked twice, so a listing that was shown between the two looks scored nothing. The second look now takes held and shown entries alike.
- A certificate by stamps hid a listing by claims, which may refuse the message. Among equals, a finding with a count now comes first.

**Measuring it** took a feed, `/v1/certified`. To poll lookups ten times a second would be 6,700 requests a second among 1,000 nodes. The simulator charges a node nothing for that feed, so that its seeds replay as they did.

## Results

| | before | after |
|---|--:|--:|
| copies scored of 150 in 15 s, among seven relays with the settings of `init` | 68 | 143 |

The first figure is the trial's, with no mail server. The second is `TestNineTenthsOfABurstAreScored`, through Postfix, and 76 of its copies were scored before the lease ended. The first three copies can never be.
A planted bug, by which unlisted items are called certified, is caught by the checker within two seconds of its trace.

### Among 200 real nodes

**The target, a p99 under 1.5 s with the settings of `init`, was missed in all three runs.** They played `siege` with a third lying and epochs of 30 s, on 32 cores. [The manual](../docs/performance.md#time-to-score) has the commands and the costs.
The stamps ran at `bad67df3` and the claims at `d89f7dc3`, which has the same code. These are all the runs that were made.

| trace | time to score, p99 (s) | time to flag, p99 (s) | core-seconds that the host withheld |
|---|--:|--:|--:|
| the lab's stamps | 1.08, 1.44, 1.16 | 17.6, 17.6, 17.7 | 235, 2, 300 |
| claims, the default trust, a window of an hour, and 33 fakes a second from each liar | **2.10, 2.03, 4.28** | 18.7, 19.1, 20.7 | 19, 19, 890 |

Scoring at the certificate gains about 16 s at the median, which is the long lease. No run reported a violation. The last met our limit of 200 s after it had printed its summary, so the lab's own exit status is unknown.
A busy host may explain that run, but not the other two misses, in which the machine was under half busy. Their medians, 0.74 and 0.73 s, are close to those of stamps, so the miss is in the tail. We have not looked for its cause.
