# The promises of protocol 6, checked from outside

The checks are [the promise check](../contrib/promise-check/README.md) and [the outside check](../contrib/outside-check/README.md). Their author wrote none of the node, but for the fixes that are named below.

## Runs

Every run is here, the failing ones too. "Busy" is the share of a scene's cores that were in use, by it or by other work.

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|---|---|---|---|---|---|---|
| 1 | 1f7292f1 | the first eight new scenes | 610901 | 28-92% | **exit 1:** `lying_source` (P60); `two_faced` (A60) and `slow_upgrade` (N85), whose doubts the scenes now declare; `witnessed` twice, by asking a node that had no epoch | P11; N85 in `bare_heads` |
| 2 | e5642212 | 52 of 58 scenes; stopped for a newer commit | 610902 | 43-99%; from the 14th on, mostly over 88% | **broken:** `rollback` (`available`, 25 of 37; 79% busy). On starved cores: `halves`, `twin_down`, `seesaw`, `anyhow` and `juries`, by late listings, late counts or stale nodes | P8, P11 |
| 3 | 631524f8 | the two scenes of clearing, beside run 2 | 610903 | 80% | **exit 1:** `clearings_rollback` (P66; `available`, as in run 2); `remembered` in both, since a cleared item then showed no memory | P11 |
| 4 | 376ff98f | eight new scenes | 610904 | 96-99%: starved | **exit 1:** `clearings_rollback` (P66); `throttled` (P67); `witnessed` in all, since the check did not know a head's new digest | late items |
| 5 | e7f529c7 | the six scenes that broke in run 2, `clearings_rollback` and `slept_through` | 610905 | 58-78% | **exit 1:** the whole machine stood still for 24 s during `halves` and `slept_through`. Both were stale and late for that, and `halves` showed P68. The other six held | P11, P16 |
| 6 | 18b30248 | outside check | 610906 | | **did not finish:** `env` in `cluster.json` had become `null`, which stopped it at its first restart. It is a list again | |
| 7 | c8186595 | the new scenes `frozen` and `resumed` | 610907 | 12-17% | **exit 1:** `stale`, `offline` and `witnessed` in `resumed`, all by faults of the new scene: it took neighbours whose clocks had leapt for absent, and ran `verify` on a clock that had not | P11 |
| 8 | e7f529c7, c8186595 | `halves` and `slept_through`, six times in all, with an undeclared pause or leap of 24 s, to repeat run 5 | 610905 | 13-66% | **exit 1** but for one: late, stale, or mail refused while clocks seemed wrong; P68 at the old commit. [`once` held](bugs/a-paused-machine-dated-an-early-claim-late.md) | P11 |
| 9 | 747288a0 | `resumed`; and again with restarts in its cut | 610908 | 25-27% | the first held. **The second broke** `rare` and `inflated` (K40) | |
| 10 | f4d6724b | 40 scenes, each on two cores | 610909 | 9-94% | **exit 1:** `rollback` (`available`, 5 of 37), `halves` (`available`, 1 of 48; 94% busy), `seesaw` (`prompt`, 1 of 8,847). See below | P8, P11, P12, P16 |
| 11 | 8a23b317 | 14 scenes, with the new `cunning` and `narrow` | 610910 | 56-94% | **exit 1:** `witnessed` in both upgrades, by a slip in the check, which ran the old `verify` | P11 |
| 12 | c27fd2c1 | 16 scenes | 610911 | 37-89% | held | P8, P11, P12 |
| 13 | 27b26246 | 7 scenes | 610912 | 56-90% | **exit 1:** `slow_upgrade` and `frozen` (`available`; `prompt` 5 times), while other work held syncs up for over 3 s; `starved_flood` (`available`, 1 of 16: P22) | P8, P11, P12 |
| 14 | 051ece48 | 48 scenes | 610913 | 9-90% | **exit 1:** `overload` (`listed` 5 of 61, `count` 3 of 56, `available` at all 24); `held_home` (`prompt`, 4 of 6,756). See below | P8, P11, P12, P16 |
| 15 | f02a1a5f | `overload`, three times | 610921 to 610923 | 80-89% | held, with little to spare | P12 |
| 16 | af9dab0f, whose node is that of 7e3f8715 | **all 67 scenes**, on 24 quiet cores | 610930 | 4-64% | **held,** in 3.7 million cases; each of the 46 rules caught its planted lie. Exit 2 | P8, P11, P12, P16 |

## What broke, and why

No run gave a wrong answer by the documents, but for K40. These cost time:

- **`overload` (run 14) recovered late.** Every node was stale from 30 s to 54 s, where recovery is owed by 37.5 s, and some mail of that time was never listed. In run 15 they were stale from 30 s to between 45 and 50 s, which the rule just excuses.
  Heads stayed fresh, so it is pulses that stop. We infer that jurors are stuck on the backlog that the epoch hands over. Letting them bear it longer (fb017bbb) would also let liars hide a stall for longer. The pace now halves while a jury is swamped, and the scene held in run 16, on idler cores. **This is open.**
- **`prompt` (runs 10 and 14).** Each slow lookup went to a node that had just started, and took under 3 s. A node listens before it has [written its past listings](bugs/crash-forgets-listings.md), and answers only after. Several such nodes went on in the same instant, so we blame the shared disk.
- **`rollback` (runs 2 and 10).** After the power cut, nodes flagged but doubted until 6 to 9.5 s after the last came back. The documents allow 10 s. The rule is stricter, since that scene declares no doubt, and we have left it so.
- **`halves` (run 10).** One node of 48 was current only 19 s after the heal, on full cores.

## Found by reading

Forgeries that were taken on trust held a count down, and shortened a listing (S40, S41). `watch` passed over copies (M170).
A forgery with a high ticket can also stand before a holder's true one, and so hide that a recount is due. We could not make that work: forgeries that paths bring are found when they are batched, and mates alone get too few past the spot checks.
A reading of the beat missed that dawdlers multiply updates (A111), which a run among 400 found.

## After the counting window and the new roles

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|---|---|---|---|---|---|---|
| 17 | 3cadb77a | the three scenes of the window | 710801 | 17-86% | **exit 1:** `slow_anyhow` (`listed`, `count`, `available`, `takes_mail`, `prompt`), while another network filled the machine and the clients ran 22 s late. The window's five rules held | |
| 18 | daf3de28 | eight scenes, most of repair | 710802 | 61-91% | held | P11, P16 |
| 19 | 0682f511 | seven scenes | 710803 | 19-93% | **exit 1:** `slow_anyhow` (`count`, 8 of 416). See below | P11, P12 |
| 20 | f1c02c37, e5818cad | `anyhow` at each | 710804 | 80-84% | held. A restarted node was current after 1.2 s and 1.3 s, at the median | P11 |
| 21 | d4bb5c93 | **all 71 scenes**, on 28 cores | 710830 | 6-65% | **held,** in 4.2 million cases; each of the 51 rules caught its planted lie. Exit 2 | P8, P11, P12, P16 |

**Run 19.** Five of the cases were the check's fault. It stopped asking about an item after seven epochs, though relays that had been down took it only then. It now goes on asking.
The other three were one item, whose full count came 6 s after it fell due. Faults followed each other so closely that at no instant of the two epochs were 95% of the reachable nodes current with it.
Restarted nodes took 4 s at the median there, with 40 on three cores. The scene is unchanged.

Reading the new code and staging each suspicion found ten faults, none of which a scene had shown:
[five ways through the window](bugs/five-ways-through-the-window.md), two in who pays for old reports (W15 and [W17](bugs/old-reports-cost-their-holders-nothing.md)), [slow restarts](bugs/a-stuffed-shelf-made-restarts-slow.md), and [two ways for liars to set the pace](strain.md).
Both of those about paying came from the fix that the reader had proposed for the fifth. So a fix needs an attack of its own, whoever proposed it.
Reading found nothing in the repair loop, the deferred checks, the certificates that are checked together, or the lent buffers.

## After the tempo, the ring and renewals

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|---|---|---|---|---|---|---|
| 22 | e04fff5d | 22 scenes; stopped for other work | 81821 | 81-100% | **broken:** `power` (`prompt`, 38 of 8,754). Four scenes with liars **did not finish.** See below | P8, P11, P12 |
| 23 | b25dc744, with 1d5bb4f6 | `slow_mail`, `slow_anyhow` and the new `late_mail` | 81822 | 95-96% | **exit 1:** `late_mail` (`renews`, 12 of 24: W21); `slow_anyhow` (`listed`, `count`, `slow`, `available`). `slow_mail` held, once a slip in the new `lapses` was mended | P11 |
| 24 | b34c94ef | **all 72 scenes**, on 32 cores that had other work | 81930 | 38-99% | **exit 1,** in 12 of 4.2 million cases, all of lateness: `claims` (`count`, 3 of 114; 99% busy); `power` (`prompt`, 9 of 11,324). `late_mail` held, and each of the 52 rules caught its planted lie | P8, P11, P12, P16 |
| 25 | b34c94ef, a4c60e4b | `claims` three times at each, and `power` at the first, to explain run 24 | 81930 to 81932 | 44-52% | held | P8 |
| 26 | 5d1c8505 | eight scenes of juries and load, after two more changes | 81940 | 20-72% | held | P8, P11, P12 |

**Run 22.** A liar keeps no ring, and so read none. On a killed node's folder it took itself for a backup, and was never ready. A ring is now read by its own size.
In `power`, calls waited up to 10 s as all nodes started at once, and most ended in the same second. We blame the shared disk, as in runs 10 and 14.

**Run 23.** In `slow_anyhow` the clients were starved for 15 s, in which they made about a sixth of their lookups. Most of those were current, and the late items that we looked at did reach all 40 nodes.

**Run 24.** Under a flood on full cores, one item was listed at once and recounted 2 s too late, while no node said `stale`. Counts there took 13.6 s at the median.
On half-idle cores they took 3 to 4 s, and at most 8.4 s, much as at a4c60e4b. We did not try that commit on full cores. The slow calls in `power` came just after the total outage, as in run 22.
**No run of all the scenes has held since run 21,** and none since has had quiet cores.

**Is a renewal that lists a lapsed item again a wrong answer?** No: its count is true within the window, and a further copy would do the same. So `lapses` was [replaced](ported-tests.md).

Reading and staging found three losses: [W21 and W23](bugs/a-long-backlog-was-dropped-unread.md), and [W22](bugs/a-leavers-report-was-not-handed-over.md). The first and the last showed only with hundreds of reports, where the tests had a few.
It found nothing in heads that do not wait for the disk, brief summaries, carried pulses, recounts on demand, the tempo or dials that cross; those were only read.
It missed a crash on a page of other committees' reports (`b6d2f9e3`), that liars could slow what a fallback passes on (`6b6ce70e`), and that nodes waited for hosted liars' pleas (`53608d6f`). Forged renewals counted for nothing, and 24 scenes of mutated messages crashed no peer.

## Testing what had only been read

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|---|---|---|---|---|---|---|
| 27 | 5c2b403c | `claims` and `power`, on four quiet cores each | 81930 | 32-40% | `claims` held. `power` **was not judged,** as we edited the check meanwhile; its slowest lookup took 1.2 s | P8 |
| 28 | 5c2b403c | the six new scenes of `links.py` and `disks.py` | 90101 | 96-100% | four held. `blackouts` and `torn` **did not finish:** their set-up made every folder seem a backup | P11 |
| 29 | 5c2b403c | `torn`, and `blackouts` twice | 90102 | 98% | held. That set-up still kept nodes from being ready for 28 s, and now drops the marks | |
| 30 | 5c2b403c, d4bb5c93 | `claims`, twice at each, on **one** core | 81930, 81931 | 100% | **exit 1** in all four. See below | P8 |
| 31 | 5c2b403c | `power` on two cores, and on one | 81930 | 83%, 91% | the first held. **The second broke** `prompt`, 2 of 7,113 | |
| 32 | 5c2b403c | `blackouts`, `torn`, and two scenes with the new rule `tempo` | 90103 | 100% | held | not read |
| 33 | 5c2b403c | ten scenes, nine of them on two cores | 90104 | 35-63% | **exit 1:** `mixed` (`remembered`, 1 of 479), by a fault of that rule, which was [replaced](ported-tests.md) | P11 |
| 34 | d60583e2 | `claims` twice, on one core | 81930, 81931 | 98-99% | **exit 1:** `count`, 10 of 118 and 6 of 90 | P8 |
| 35 | d60583e2 | `overload`, `held_back`, `narrow`, `reseed_twice` | 90105 | 39-59% | held | not read |
| 36 | d60583e2 | outside check, four faults, on five cores | 90106 | not measured | **exit 1:** `available`, 14 of 1,190. See below | |
| 37 | d60583e2, baf59d59 | the same, twice, to measure it; the second time with cheaper clients | 90106 | about 85%, and 65% | held | |
| 38 | 11926265 | `claims` twice, on one core | 81930, 81931 | 98-99% | **exit 1:** `count`, 9 of 104 and 3 of 95 | P8 |
| 39 | 11926265 | `overload`, `cunning`, `narrow`, `juries` | 90107 | 37-54% | held | not read |

**Run 24 was the machine's fault.** Both of its failures come back when the cores are full, and neither does with room.
On one core, `claims` has 42 of 115 and 33 of 97 counts late, and lists everything in time. The node of run 21 does worse there: 50 of 77 and 42 of 57 counts, and 24 and 33 listings. That is L130.
In `power` the slowest lookup took 1.2 s on four cores, 3.1 s on two and 13 s on one, where no sync took over 0.3 s. So to blame the disk was a guess, and probably a wrong one: 38 starts at once need the processor.
A slow disk can do the same, though. With 0.2 s added to each sync, a start answered after 3.0 s, as it makes 14 in a row. Each scene now prints its slowest sync.

**Run 36.** The node that we looked at logged no staleness in the seconds that were held against it, but calls took up to 3.6 s. We blame full cores, and have not proved it.
The clients started a `tallylab stamp` for each call, which took about 1.7 of the five. They now keep one running for each node. The mail and the rules are the same.

**The ring, and heads that skip the disk.** Each node gets an ext4 of its own, which is shut down without a flush, so all that was not synced is lost.
In `torn`, `strace` kills a node as it syncs its ring, and any sectors of that write are zeroed. A call every 20 ms turns the ring over every few seconds. No accepted report, receipt or listing was lost, and nobody denied wrongly.
A witness may vote for any number of heads, so no restart can make it vote twice. The ring's own sync cannot be missed this way, since its writes are direct.

**Links.** After a reset, by which both ends dial, the node that we looked at was stale for half a second. Tallies came over resting links; the older scenes of rosters have none, as all their nodes are neighbours. Brief summaries hid nothing from a node that was paused again as it woke.

**The tempo.** Liars' words do not take it over 2, but their echoes could: [A130](bugs/liars-slow-a-committees-tempo.md). Its first fix failed as soon as honest links took 25 ms.

**Hosted liars** attack as much under `hostile` as liars apart do. Among 48, in one run each, a liar sent 571 messages and 297 kB a second, against 542 and 309. Neither run had a violation.
The p99 time to flag was 2.8 s against 6.2 s, on a machine that had other work. So the two are not shown to be equally hard on speed.

## The last runs

Runs 40 to 45 shared one machine: the promise checks had 26 cores together, and the outside checks six, in turn.

| run | commit | check | seed | by the documents | by the brief, besides |
|---|---|---|---|---|---|
| 40 | 28df45c9 | **all 78 scenes** | 90201 | **held,** in 4.7 million cases; each of the 53 rules caught its planted lie. Exit 2 | P8, P11, P12, P16 |
| 41 | 28df45c9 | **all 78 scenes** | 90202 | **held,** likewise. Exit 2 | the same |
| 42 | 28df45c9 | **all 78 scenes** | 90203 | **exit 1:** `slow_anyhow` (`count`, 3 of 393). `slow_liars` **did not finish** | the same |
| 43 | 28df45c9 | outside check, whole | 90211 | **exit 1:** `listed` 54 and `count` 109, of 1,752; `available` 730 of 2,730 | |
| 44 | 28df45c9 | outside check, whole | 90212 | **held.** Exit 0 | |
| 45 | 28df45c9 | outside check, whole | 90213 | **held.** Exit 0 | |
| 46 | 5c2b403c | `slow_liars`, to explain run 42 | 90201 | **did not finish,** as in run 42 | |
| 47 | 43df916e | 14 scenes of rosters, after the node's last change (f39bdefb). We stopped its first start in its first scene, as it held the other runs up | 90204 | **exit 1:** `dark_handover` (`majority`, 43 of 266: [A131](bugs/a-tally-names-the-version-before.md)). The other 13 held | P11; the rest not read |

**No whole run has the node's last change,** which is four lines of `verdict`.

**Runs 42 and 43.** For two minutes, simulations and fuzzers that were meant to take only idle time competed for every core, since that priority holds only within a scheduling group.
All of run 43's broken cases lie in those minutes, and none in its other five. So does run 42's one item, whose full count reached the median node in 10 s, but not 95% of them at one instant.

**`slow_liars` is open, and is not the machine's fault alone.** The scene gives a wiped member 30 s to say that it is ready. After the first roster change that took 5 to 11 s.
After the second it took 15 to 30 s, and more than that in run 42, and in run 46, which had no such competition. The member answers lookups meanwhile, and no promise gives a time for this.
It has a longer window to fetch by then, but we have not traced the cause, and it has no test of its own. The scene is unchanged.
