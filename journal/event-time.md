# Event time, and a prover without debts

This is the proving half of the plane that `-tags streams` builds. [Its page](../docs/protocol-listing.md) has the rules.

**The problem.** A report was true only under the version that it was filed under, and for a few epochs. So lateness needed renewals, arrears, debts and spare reports, and each gave some mail up (U3, Y40, Y41, Y90, J111).
With claims and a window, `siege` among 1,000 listed nothing in time. Liars' shared fakes were stored, verified and proved like mail.

## What is true

| question | options | choice |
|---|---|---|
| Must a proof have a fresh report? | The design said no | It must have one of its own epoch or the one before. That says nothing of when it came. Without it, an item could be listed in every epoch of a window. Jurors needed no change |
| Which key signed a claim? | A mark that anyone adds, as before; or trying the key that was just lost | Trying it. We first kept the mark too. A model that had not written the code found that it made a second true report out of any claim |
| What do a leaver's old claims prove? | `reported`, as the design had it; or nothing, as the attack on it asked | Nothing, 13 epochs after the key left. So J111 ends for `rekey`, and stays for a member that has left for good |
| Which seed do draws use? | The roster's of the claim's date; or the network's id | The id. By backdating, a liar would have a ticket for each version of a window. The price is that a newcomer can choose its key to suit a fingerprint. Drawn claims of earlier releases are false now |
| May a claim lack its draw? | Not if the roster of its date draws | That lost a saved report, and gave a low tally that was not stale: the version had reached its holder late. It now has the grace of a lost key, and the highest ticket |
| How long can a window be? | A new roster field; or the chosen length, always | The chosen one. Stored rosters name windows that the old formula shortened, so that list is no longer checked |

A week's window among 1,500 members [has been run](what-a-version-moves.md#a-week-among-1500). A slow campaign of drawn claims is listed across three versions among 34.

## Debts, or a sweep

The old prover logged a proof for each item that was unlisted when its epoch closed. The new one finds those again in the index, after a start, a new version or a full queue.
In a test with 40,000 items, more than a queue holds, all are listed.

We believed that the list's memory made that safe. It did not, in two ways, and neither showed in the tests that we had.

- **A new disk has no memory.** After seven members had been wiped in turn, they listed an old campaign again. Growth would do the same. A peer now proves nothing from before its disk had the list (`TestWipesInTurnRepeatNoListing`).
  A very late report then listed nothing if every keeper's disk was newer than its epoch. So a member that signs a seal of late reports now proves those too: their holders have no receipts, so they are new (`TestVeryLateMailIsListedThoughEveryKeepersDiskIsNewer`).
- **Each restart offered all that was in doubt again.** After an overload, the simulator's closing restarts and wipes repeated listings of 27 and 43 epochs before. A peer now logs how far it has got.

The first note of those two epochs was dropped with its file during a long cut. A restart then lost a listing. A used disk with no note now counts as an old one, since a repeat is the lesser harm.
A liar can still replay a proof to a jury that has mostly lost its memory. Filling the memory from the heads' summaries would end all of this.

## Floods

We guessed that the jury's ration would do for provers too. It does among 15 peers: 500 and 2,000 fakes a second had 9,156 and 9,212 reports verified in 40 s.
It does not among 1,000. A committee gets 21 of 500 fakes a second, and charges each to four of 333 liars, who then look quiet. So a prover also counts in how many items each holder is.

| one committee among 1,000, 630 fakes in 30 s | fakes proved |
|---|--:|
| the ration alone | 617 |
| with a share for holders that stand out | 226 |
| the same, on a full machine where another item was slow | 14 |

The share first shrank whenever the machine was full. Five large relays on one core then had 3,123 of 7,424 campaigns late. Now it shrinks only while other items are slow too.
It also missed the first holders of each item, who cause no growth. Those were the same liars every time.

These are single runs of `siege` with claims, on 24 real processes and three cores of a machine that was overloaded by other work. No run broke a promise. They were made before the last changes.

| | `score_s` p50, p99 | junk listed |
|---|--:|--:|
| the ration alone | 7.6, 11.6 | 9,123 |
| a share, without the first holders | 4.5, 8.2 | 10,250 |
| a share | 2.5, 10.9 | 14,802 |

So honest provers spend less, but the junk that is listed did not fall. Liars prove their own fakes, and a jury takes its planned rate from anyone. `siege` among 1,000 has not been run on this plane.

## Refusing mail

The first rule refused all mail while much of it was late for receipts. These are simulated runs.

| change | what it gained |
|---|---|
| Take one report for every two that are saved | A light relay is not refused as an outage ends |
| Refuse while the peer's own items outrun the juries | Receipts come far faster than listings, so nothing else slows a relay whose mail is all campaigns |
| Count no receipts meanwhile | Late campaigns of the five large relays fell from 212 of 8,169 to none of 8,899 |
| End an item's turn when it is listed | Listed items had used up the share of those behind them. After the changes below for full lines, 134 of 8,797 were late again, and then none of 8,415. So that test has little margin |
| Keep a refusal back on a crowded machine, as the old plane does | We had dropped that as part of the pace. Relays' retries then took about four fifths of cores a thirtieth as fast, and 28,123 deliveries were never accepted. With it, and the next row, all were, and refusals fell from 19,000 to 905 |
| Verify a tick's proofs together, and let a juror skip what its own peer has verified | Not measured apart from the last row. With both, a burst on shared cores went from 3,156 late items to none |

## Full lines

We first left the links to mates out of a peer's strain, since liars who hold a committee could set its members' tempo by them (A130). On lines of 3.8 Mbit/s, 35 of 4,192 items were then late, and 60% of reports were saved.

| change, each on top of the last | late items |
|---|--:|
| Slow links keep each other from being asked for a report | 26 |
| Full links to mates slow the tempo. That brought A130 back | 0 |
| The same, only while over a third of all links have been full | 1 |
| The last epoch's shelf is served first. That item's reports had waited 14 s behind the next epoch's | 0 |

Two peers on thin lines went stale in a flood, where the seals of junk took a third of their lines. They stayed current once those seals went only to links with room, which was run together with the first row.
Telling neighbours to spare them long messages did not help.

## A wait for a sync that never came

Some peers were stale for 1.6 s longer at a start than in the old plane. A pulse that ends a stall waits for the disk, but asks for no sync. The old plane's own notes had always brought one by chance.
