# Three attacks that were weaker than their names

Every run had kept its promises against `lucky` and `twins`, but neither did what its name said, and one
fix to quotas had no attack at all. All figures here are measured, unless they say arithmetic.

## Picked recipients

Estimates use only evidence that is older than the beacon, because a spammer who has seen the beacon can
mail the peers with the lowest tickets. No workload did so: a trace is written first.

| option | |
|---|---|
| Work the beacons out when the trace is written | A lab's keys come from its seed, but the start time is in the network's id, so the trace would fit one run. |
| Give the liars the key of the stamps | They could then list anything, and the history would not show who was delivered what. |
| **Name candidates, and let the player choose** | It reads the beacon from `/v1/status`, as anybody can. The history has an ordinary delivery, so the checker did not change. |

To see that it bites we planted a bug, that all evidence counts as older than the beacon. Among 72 peers, six
items each went to 48 recipients, which is just enough for an estimate:

| node | recipients | where | counts over 1.25 (H + B) = 60 |
|---|---|---|--:|
| with the bug | at random | simulated | none |
| with the bug | the lowest tickets | simulated | 6 |
| with the bug | the lowest tickets | real processes | 6, from 66 to 72 |
| sound | the lowest tickets | both | none |

The first row is what the lab could see before. `sampled` at 200 peers and three epochs catches the bug too,
with counts of 175 and 180 for 128 recipients. Up to 160 peers it cannot: its sample is 128, and no count is
above the size of the network. A second planted bug, a listing that rests on an estimate, is caught by items
with fewer than T recipients.

The opposite pick, a popular item for the highest tickets, broke no promise. But it has to wait for the next
epoch's tickets: in that run of `sampled`, with 20 s epochs, the slowest item took 29.7 s to flag, of the 40 allowed.

## Twins

The twin inside a liar shares its links, so both speak to every neighbour. Two processes cannot do that, and
the twin inside cannot fight over connections. We kept the one and added the other.

A neighbour keeps its connection while that answers a ping within 500 ms, so by reading, a second process would mostly be
turned away. Both now nap for 1.5 s, about once in 5 s. In `hostile` on 24 real nodes the second process
went between `stale` and current several times, so most of the links did change hands. No promise was broken.

## Repeats

[The review](review.md#what-is-not-stopped) found that liars could fill the first half of a member's quota by
repeating true reports, and repeats got a quota of their own. We planted its absence, and it took three tries to catch:

1. **Nothing to repeat.** A holder's own lane has nobody on it but its end, so a liar carries few reports. Tips
   cross many lanes, with the same evidence; liars now learn from those.
2. **Too small to hurt.** Among 9 peers, the even share that is kept for each holder is about all that a large relay
   needs (arithmetic), and the test passed with the bug.
3. **One lane.** Among 24 peers, eight liars with 280 messages a second each aim 100,000 repeats an epoch at the lane of a relay
   with 420 a second. With the bug its reports need a second try. Without, none of the 63 followed was pending for over about 3 s.

Repeating an honest holder's reports *in its name* spends only its share at the end of a lane that has a liar on it,
who could as well drop them. The liars do it, and we saw no harm from it.

**The fix bounds repeats, and does not make them cheap.** In the second try, three liars sent 200,000 an epoch each, down
all lanes. That took what an honest peer receives from 0.23 to 1.6 MB/s, because a member bundles a repeat for all its mates in order to
give a receipt for it. Answering repeats from the receipts that exist would end that. It is not built.

Later we took the smaller step: once a repeat has had a majority's receipts, a member does not bundle it again for that flow. It has to be
for each flow, or a liar on a lane could use up the answer that the holder then asks for directly. Simulated, one run each, in kB/s for the mean honest peer:

| | no attack | before | after |
|---|--:|--:|--:|
| 9 peers with 200 messages a second each, 200,000 repeats a liar in 10 s | 295 | 883 | 629 |
| 48 peers with 14 a second, 20,000 in 20 s | 64 | 164 | 125 |

That removes two fifths of the extra. What is left is the attack's own bytes, and one copy of each of the liars' reports for every lane.

## Sampled networks in the soak

The soak's networks had at most 48 peers, and sampling starts where the popular share is 49. Seeds from 1,000,000,000 on
now have 56 to 80 peers, a popular share of 50 peers or more, and in half of them two or three panels. Lower seeds keep their
traces, and a test holds them to it.

The sample is three quarters of the network. By arithmetic, a smaller one would now and then be a quarter off by chance
alone, and with more than four fifths no estimate could be too high. Epochs are 20 to 25 s, as in `sampled`, since
a call and its answer take about 10 s. Shorter ones are not tried.

167 seeds broke no promise, with 978 cases of `listed`, 3,728 of `count` and 44,092 of `not_listed`: 58 from
1,000,000,000 as this was written, and 109 from 1,000,001,000 on the protocol of `366392c`. That is few. A seed
takes half a minute of a core, and the failures of [the long soak](long-soak.md) came about once in a thousand.
