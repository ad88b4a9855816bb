# Naps, and a node's other fixed costs

**A busy peer now skips two ticks in three, unless something urgent has come. Among 520 nodes on 32 cores the p99 time to score fell from 2.5 to 2.0 s, and 700 kept their promises where they had not. Each of those is one run. Nothing else that we tried was worth its price.**

## The problem

1,000 nodes with the settings of `init` need about 45 cores. Among 600 at `0e84d49d`, an ordinary node took 4.4% of one. A third of that was not counting or proving:

| frames | certificates | syncs | HTTP | the collector | waking |
|--:|--:|--:|--:|--:|--:|
| 0.42 | 0.36 | 0.21 | 0.19 | 0.19 | 0.14 |

Under each of those the profile was flat: [earlier rounds](daemons-share.md) had taken the peaks off. [Where the time goes](where-the-time-goes.md) has the whole table.

## Five switches in one network

Runs a minute apart differ by more than most changes gain. So we tied each of five switches to one bit of a node's number, and fitted their effects to the 240 ordinary nodes of one network of 480 ([the patch](trials/fixed-costs/five-switches.patch)).
These are hundredths of a per cent of a core, of about 470, in six runs. One run's standard error was 5 to 7. All had one seed, so a switch that fell on busier relays did so each time.

| switch | effect | memory | |
|---|---|--:|---|
| **a tick of 100 ms, but for jurors at work** | −24, −35, −33, −50, −37, −30 | | led to naps |
| three times the garbage between collections | −21, −21, −15, −6, −15, −13 | +22 MiB | not kept: 3% of the CPU for 40% more memory |
| a ring of 4 MiB in the log, and syncs of 512 KiB in it | +1, −5, −4, +5, −4, −3 | +7 MiB | not kept |
| huge pages for the program's constants | 0, −7, −7, +5, 0, −11 | | not kept |
| huge pages for 144 MiB of heap, and not 24 | +5, +13, +7, +21, +16, +6 | +1 MiB | not kept; we did not find why it costs more |

So one tick more costs 350 µs, although the mail is the same. We take that for cold caches: the tick visits every role and every link after hundreds of other processes have used its core. Batches of signatures also shrink.

## Frames are not the cost

We had guessed that they were, since the profile charges 30 µs to each. Among 170 simulated peers, each sent about 230 a second:

| one for each link and beat | Wants and Bodies | echoes | Acks | loud proofs, and their offers | other proofs |
|--:|--:|--:|--:|--:|--:|
| 75 | 50 to 95 | 4 to 25 | 10 | 8 to 30 | 15 to 25 |

Heartbeats ride on those already. We had Wants, Bodies, Acks and loud messages wait until 300 ms after their link's last frame ([the patch](trials/fixed-costs/frame-gap.patch)).
Among 480 real nodes an ordinary one then sent 155 frames a second, and not 200. It took 4.67, 4.43 and 4.33% of a core, against 4.67, 4.41 and 4.32. A liar took 3.57, 3.28 and 3.27, against 3.89, 3.51 and 3.28. We did not keep that.

## Waking for work

A longer tick [adds 0.4 s or more](tick.md) to a listing. To have its saving without the wait, a node must notice urgent frames among 200 others a second.

| way | why not |
|---|---|
| Sleep until any frame comes | One comes every 5 ms |
| Mark urgent frames with TCP's urgent pointer | Linux wakes a thread that waits for those at every packet. A proxy would drop the marked byte, and so break TLS |
| Follow an urgent frame with a datagram | Operators would have to open a second port, and strangers could keep a node awake |
| **Read the links every 50 ms, and act only if there is a reason** | Chosen. It needs nothing of the protocol or the drivers, so the simulator runs it too |

We built none of the first three. `core/peer/nap.go` has the rule. A peer naps only while it is current, its streams wait for their slots, its last tick left most of its budgets, and no jury waits for it. So quiet networks and backlogs are served as before.
Pages, Wants, Bodies, Acks, recounts and loud messages wait for up to 100 ms more. Anything else ends the nap, so a liar can at worst restore the old cost.

The first version also stayed awake while an update was being fetched, and for a second after any question. Among 120 simulated peers it then skipped one tick in twenty. The reply to a fetch ends a nap anyway.

| `siege`, with the settings of `init` | score: p50, p99 (s) | `saved`, p99 (s) | violations | an ordinary node; a liar (%) | tempo |
|---|--:|--:|---|--:|--:|
| 520, no naps | 1.52, 2.55 | 19.7 | none | 4.30; 3.58 | 2.4 to 2.8 |
| **520, naps** | 1.18, 2.02 | 11.7 | none | 4.23; 3.20 | 1.5 to 1.9 |
| 520, and [links read every 50 ms even when crowded](trials/fixed-costs/glances.patch) | 1.31, 2.11 | 16.2 | none | 4.31; 3.42 | 2.0 to 2.6 |
| 700, no naps | 1.63, 2.57† | 28.9 | 42 `count`, 38 `stale` | 4.00; 2.83 | 4 |
| **700, naps** | 1.91, 3.90 | 21.5 | none | 3.82; 2.81 | 4 |
| 700, and links read every 50 ms | 2.12, 3.79 | 27.0 | 1 `stale` | 3.88; 2.75 | 4 |

These runs had no audit, and were cut off 9 s after their mail ended. So they time only the items that had been listed for an epoch by then, which is about a third, and leaves the slowest out.
† This one judged 670 items, and the next 1,162.

A crowded machine spends the saving on a quicker tempo, so it shows as time and not as CPU. At tempo 4 ticks are 200 ms apart already, and we cannot say why naps helped there, other than by chance.
In simulations among 120, on three seeds, the median time to score went from 2.42, 1.26 and 1.61 s to 2.49, 1.26 and 1.64. The p99 went from 3.96, 2.06 and 2.36 to 3.74, 2.00 and **2.86**.

## Certificates

At tempo 1 they take a sixth of an ordinary node: 3.5 updates a second, at 1.6 ms a check on a shared core. Checks [are made together](certificates-together.md), and a jury's sum of keys is kept, already. We built none of these:

| idea | why not |
|---|---|
| Prepared lines for the generator | It gained 5% [before](certificates-together.md#not-built), as the sum of keys is new each time |
| The proposer adds a witness that spares the final exponentiation | By arithmetic a third of a lone check, and nothing in a batch. It needs a Miller loop of our own, and a new format for certificates |
| A pairing in AVX-512 assembly | Perhaps twice as fast, but we know of no maintained Go library that has one, and a rare error in ours would split a network |
| A head that vouches for what it names | Mail is scored at the certificate, seconds before any head names it |
| Schnorr signatures by the jury | A twentieth of the cost, but signers must be known before they sign, so each liar can spoil a ballot |

## The liars

A hosted liar took 3.3% of a core. Its honest core was over half of that, and its sockets a sixth. It gains whatever honest nodes do, naps included.
Its own part looked at every link in every tick, and hashed a poured report once for each link. Mending those should save 2% of a liar by the profile, which is too little for us to measure.
Simulations of `hostile` and `cunning` wrote the same history, byte for byte, before and after, so honest nodes get the same traffic.

Liars' cores could ignore each other's names of reports, which are three tenths of all. But they would then tell honest mates later, and fewer, so we left that.
