# One network on many machines

All figures here are measured, once each. The summaries are in
`3af02e5:docs/results/many-machines.jsonl`: 1,000 nodes, a third lying, on 21 virtual machines of 8 cores in
three sites, with 100 ms and 1% loss between sites. Under `siege` that flags in 3.5 s at p99, for 3.2% of a core and 219 kB/s.

## The lab has no centre

Each machine gets the same trace, host list and start time, derives the same keys from the seed, and writes its own history. Three things
went wrong with that.

- **Liars knew only those on their own machine**, so our first runs had 21 small gangs. Every machine now has all liars' keys. Evidence
  that they capture still stays on one machine.
- **A machine's lab dies with its power**, and its last seconds of history with it. The nodes may have accepted mail that is on no record, and the
  checker would call the listings false. We could have run the lab elsewhere, but then it needs an agent to start nodes. Instead `--resume` marks all mail that
  is not known to be accepted as in doubt, and delivers it again. Cuts made from outside come in through `check --faults`.
- **The resumed lab was itself 12 to 14 s late**, reading its way through the trace while its nodes were back. That run's p99 was 7.7 s, and only 3 to 5 s
  while the machines were off. It now reads ahead first. The next run, with another seed, one power cut, and then a disk held to 100 operations a second, gave 4.9 s.

A machine can crash only its own nodes, so with 21 the audit of saved reports never has a third of a committee, and `check` says untested.

## A backlog choked the editors

We cut one site off for 20 s. With the liars that is far past 38%, so nothing is promised meanwhile, and nothing was listed. Within 6 s of the heal almost every peer was fresh.
Yet 1,685 of 6,466 items missed their two epochs, and `hostile` broke the same way after its split. The simulator had passed `partition` and `hostile` at 200 peers.

We suspected CPU, but the busiest peers were mostly under 30% of a core. The bytes told: seven peers or more, which we take to be editors, were receiving 4 to 7 MB/s, and for ten seconds
editions listed 5 to 15 new items a second, against 130 arriving. By our reading of the code:

1. Every member of 47 committees had a full turn to send: 128 KiB, on three lanes, and much the same proofs as its mates.
2. That queued on the editors' links, so they measured strain, and cut their proposals to as little as a sixteenth.
3. The provers were not strained, and editions were still coming, so they saw no reason to send less.

So the brake was on the only part that could clear the queue. A turn is now at most the committee's share of four proposals: 22 KiB at 1,000 peers.

| same trace and cut | before | after |
|---|--:|--:|
| site cut: violations of `listed` and `count` | 1,685 and 148 | 0 and 0 |
| backlog cleared, after the heal | 48 s | 28 s |
| busiest peer, kB/s over the run | 1,873 | 620 |
| `hostile`: violations | 277 and 74 | 1 and 0 |
| `hostile`: flag p99 | 40 s | 30 s |

The pairs are not exact. A network's draws depend on its start time, and in the second site cut the larger side kept a jury and listed some items. Editors still
receive 2 to 4 MB/s after a heal, so the margin is thin. The desk keeps an urgent proof until it is listed, so most of those bytes are copies; telling provers
what it has would be the next step.

The one violation left is of another kind: one of 357 healed peers was still `stale` 10 s after the heal. We have not found why.

## Real epochs

With 5-minute epochs this load lists about 45,000 items an epoch, so the list reaches 166,000, not the 50,000 of the target. Mean memory was 55 MiB at 50,000, and 47, 64, 75 and 85 at the ends of
four epochs (`3af02e5:docs/results/five-minute-epochs.jsonl`). We stopped too soon to see it level off, and did not check that run's promises.

It also showed what short epochs hide. The first expiry dropped 35,000 entries, and the feed of changes keeps 8,192. So every client read the whole list, and each page of 5,000 gathered and sorted
all that came after it. With 48 such clients on a machine, CPU ran out and peers went `stale`. A page now gathers two pages' worth at most: 1.2 s and 46 MB for 160,000
items, from 3.5 s and 457 MB (`BenchmarkAllPages`, on a busy machine). We have not repeated the run. Clients still read everything once an epoch; a feed that says "epoch e has expired" in one line would end that.

## Sizing

Two hundred nodes do not fit 8 of these cores: six of eight such runs collapsed (`3af02e5:docs/results/attacks-overloaded.jsonl`). At 48 nodes, a machine
was 20 to 65% idle. Other tenants took up to half of a machine's time, and that changed from minute to minute, so two runs on the same machines are less alike than we had planned for.
