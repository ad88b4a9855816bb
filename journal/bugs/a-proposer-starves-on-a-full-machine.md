# A proposer starves on a full machine (L111)

**Fixed as far as less mail can. The rest is open, as [L130](full-machines-list-little.md): 1,000 real peers on 32 cores still collapse.** Nodes said `stale`, and items whose epochs closed meanwhile were never listed. `TestAFullMachineStaysCurrent`, in `internal/lab/sim`, guards it. We traced it in a larger run:

    tallylab trace siege --nodes 440 --epochs 3 --epoch 15s --seed 77 | tallylab sim - --calm --per-machine 440 --cores 32 --speed 0.32

**How it shows.** About 25 s into the mail, every peer says that its list is old. Real processes did the same from 520 peers on 32 cores.

**Cause, as far as we traced it.** A proposal is a frame to each of 200 jurors, and a vote from each. No budget covers frames, so the proposer's ticks grow long, and its budgets fall to a sixteenth.
The lead then had 600 votes and 1,400 messages about proofs unread, and proposed a dozen entries while other ranks had 300. Those wait four times as long while they are pressed, and starve in their turn.
Items wait over 9 s, so jurors refuse pulses, as they should. The stand-by is then called, and doubles the work.

| tried, one run each | commit | outcome |
|---|---|---|
| No stand-by for a jury that still lists; no widening while votes come; retries stay narrow | `91d62963` | All were stale a few seconds sooner. Among 600 real processes it gained nothing either |
| Least budgets for a slow peer's ballots and a proposer's proofs | part of the next | The same |
| That, and a proposer verifies as if it were four times slower at most | `fc2ca59b` | All were stale as before |

Among 600 real processes, first proofs then took 50 kB/s, three times as much as with room. Members of the home and the twin send each again.

**A second cause is the pace's floor,** a quarter of the planned mail. The test's machine carries half a fingerprint a second from each peer with 0.4% of the answers stale, and at that floor of 3.5 lists 266 items late.
On its trace, one simulated run each:

| share of stale answers, and items listed late | at the test's speed, 0.18 | at 0.24 |
|---|--:|--:|
| as it is | 0.48, 1,127 | 0.045, 779 |
| a floor of a thirty-second (`e6894a4c`) | 0.09, 1,084 | 0.019, 829 |
| that, and a pressed member repeats a proof after 4.5 s at the soonest (`a3d1d480`) | 0.09, 1,126 | 0.019, 829 |

Neither was kept then. No more is listed in time, and the floor is what bounds how much mail liars can have held back.

**The fix.** A backlog must wait in holders' logs, and never at the jury.

- A peer whose own ticks are late may go down to a sixty-fourth of the planned mail. Neighbours' words cannot make them late.
- For such a peer the age of its last pulse or head is a sign too, and a cut starts from the rate really sent. The pace falls under 5 in 4 s, where it took 11.
- A long tick cuts the next budget from the one that was really used. The first tick of a surge has a quarter of the budget, and the cut was from the whole, so the second tick was longer still.
- Budgets go down to a thirty-second, and a slow peer always reads its ballots.

| one run for each of the simulator's seeds | stale answers, seeds 1, 2, 3 |
|---|--:|
| before | 0.48 |
| the old pace, with the lower floor and one more case (`b2a4a605`) | 0.063 |
| that, and a new jury's handshakes spread over 3 s (`cbc375fe`) | 0.070, 0.20 |
| that, with both changes to the budgets | 0.041, 0.058, 0.11 |
| [the pace by strain](../strain.md), with the handshakes spread | 0.041, 0.23 |
| and cuts from the budget used | 0.034, 0.096 |
| and budgets down to a thirty-second, with a lower floor under a draining backlog | 0.019, 0.037, 0.022 |

**Wrong guesses.** We blamed the proposers' handshakes for spikes that were the lab's own restarts, after its watch. Budgets that come back slowly gave 0.05 to 0.25.

**What is left.** The test's machine spends nearly all of its time on ticks, heads, the liars' junk and taking mail in. It lists about one item a second as before, and the rest expires in holders' logs, of which they warn.
Real processes pay more for those than the simulator charges. Where they fill a machine with hardly any mail, [nodes still go stale](../strain.md#surges).
