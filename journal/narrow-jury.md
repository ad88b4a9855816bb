# The narrow jury

## The problem

Among 1,000 peers a juror took three times the CPU of any other peer, and over half of the difference was signatures.
It verifies nearly every report of every campaign. It cannot sample them: liars choose whose votes to use, so each juror would have to check over three quarters.
A check is within a fifth of what the library can do ([the count](signature-count.md)). So only fewer jurors help.

## Options

| option | outcome |
|---|---|
| [A panel](panel.md) for recounts, with the same quorum | Was on main until this. With a third not voting, 95 of the 126 honest jurors must verify, so it saves a quarter at most. Removed, with its shelf |
| A narrow part that is asked first, with no size of its own (`dcf72d94`) | The same gain in lucky epochs. But liars have over two fifths of it in one epoch of 20, and the first ballots then wait for the rest to fetch every proof. It also changed the ranks and odds of stored rosters |
| **Each epoch begins wide, and narrows once the narrow part has shown two votes to spare** | Chosen (`role/width.go`). `narrow_size` is in the roster, so a stored one means what it did |
| Narrow certificates for recounts only | Not built. Whether an update is valid would depend on the list |

## Measured

`tallylab trace siege --nodes 420 --rate 33 --epochs 2 --size committee_size=21,...` in `tallylab sim --calm`, without its flood and its items of under four holders.
That gives a jury the 160 listings a second of 1,000 peers. Counters were added for the run, and cover 26 s with one change of epoch. Each is one run.

| seeds 71; 72 | 189 and a panel | the first try | narrow |
|---|--:|--:|--:|
| proofs' signatures a second, mean honest peer | 842; 834 | 540 | 507; 449 |
| kB/s of proofs and recounts | 111; 107 | 69 | 63; 56 |
| frames sent a second | 292; 286 | 238 | 254; 243 |
| simulated CPU, % of a core | 3.43; 3.37 | 2.73 | 2.74; 2.57 |
| time to flag, p50 (s) | 0.58; 0.57 | 0.59 | 0.59; 0.63 |
| p99 | 1.15; 1.08 | 1.13 | 1.12; 1.11 |

Jurors are 45% of these peers. Among 1,000 the gain is 0.42 of that, or 0.3% of a core.

With every liar stalling too, at `--rate 2` over 14 epochs, p99 was 1.07 s and the slowest item 1.28. Among 63 peers over 30 epochs, stalling took p99 from 0.94 to 1.10 s, and the slowest from 1.4 to 2.6.
These times run from the fifth honest holder to 95% of the honest peers' taking the update.

**It gains nothing on a full machine.** Slow ballots widen it. Among 440 simulated peers short of CPU, p99 was 3.8 s with it and 3.2 without, in one run each.

Among 480 real processes with 76% of 32 cores, p99 was 1.78 s. At the median and at p99, a proof reached the lead in 0.16 and 0.54 s, waited 0.17 and 0.50 for the beat, and was shown 0.32 and 1.05 s after it was proposed.
The ballot took 0.20 and 0.70 of that, probably because the newest entries' proofs are still being fetched.

## What it costs

- **Whoever can take over chosen peers needs 63, and not 95.** `narrow_size=0` undoes that.
- Against a third, an epoch's odds go from 1.2e-7 to 1.2e-8, as the jury has one more committee. Against a quarter they go from 6e-17 to 5e-16.
- Where the narrow part has no votes to spare, 210 jurors work, and not 189. By arithmetic that is one epoch in nine against a third, and one in three if 5% are down too.
- Liars who are over two fifths of a narrow part can have it fall short three times in an epoch. Each time the waiting items take under 3 s.
- Networks of under 420 or over 1,800 peers have no narrow part by default, and have lost the panel. Below that there is no room for it beside a stand-by, and above it jurors are a smaller share.
