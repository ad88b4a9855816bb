# One certificate a beat

**The problem.** Every peer pays a pairing and some frames for each update. A busy jury made 2.5 of listings a second, and over one of pulses and recounts.
[We had not merged them](late-jury.md), as recounts' ballots take twice as long, and a stuck juror must refuse a pulse.

**The choice.** Only what cannot hold the listings up goes with them (`Juror.load`).

- Recounts still have a ballot of their own. Once that is certified, the lead keeps the certificate, and puts the entries into its next beat. It publishes it only if that fails.
- A listing carries the pulse while the last is one to two seconds old. After that a pulse goes alone, so stuck voters can sink few ballots.

**What it gained, alone** (`496076d2`). Simulated `siege` among 120 peers, 55 listings a second for 60 s. Each is one run, and heads are not counted.

| | updates | entries proposed | simulated CPU (%) | flag p50 (s) |
|---|--:|--:|--:|--:|
| one machine | 217 → 168 | 5,001 → 6,628 | 1.83 → 1.76 | 0.64 → 0.63 |
| three sites | 252 → 178 | 5,150 → 6,670 | 1.91 → 1.81 | 1.21 → 1.21 |

A recount is listed a beat and a ballot later. At first later ranks did not allow for that, and proposed it again.

## Several juries

The beat was 200 ms for each jury, so two or more made five updates a second between them. It is now 400 ms for each, up to 1.6 s (`b2f76bb7`).
Up to four juries, which is beyond 10,000 peers, then make 2.5. **That is arithmetic, and was not measured.** So is its price: with three juries a listing waits 0.3 s longer on average.

We did not have one jury certify the others' certificates again. That adds a beat and a ballot to most listings, which is more, and every jury's pulses would still have to spread.
