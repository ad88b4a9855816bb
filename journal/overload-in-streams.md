# Overload under streams: what to refuse, and what goes first

## The problem

Ten simulations of overload and recovery passed in the old plane, and failed or had no verdict under streams. We guessed that the plane simply cost too much.
So we first split the simulator's bill by caller and by kind of message, every five seconds, and followed late items from their holders to their provers.
**The guess was wrong.** On the full machines of `TestFullMachinesRecoverFromACut` both planes took about 14 ms of CPU a second in calm. Every late item that we traced was mail that the one large relay had *refused* for 30 s.

All figures are of the simulator, with one seed for each test, as the tests have it. Most changes were measured together with others, and the tables say where one stands alone.
These scenes are chaotic: one of them gave 7,131 confirmed campaigns, and then 4,720 after a rebase and a change to recounts. The constants were chosen on these same scenes.

## Refusing mail

[The specification](../docs/protocol-counting.md#refusing-mail) has the rules. The first design was one switch, and a trickle while it was off.

| what we saw | change | after |
|---|---|---|
| Receipts were 20 s behind after a cut, so the relay was refused, though its reports had been delivered: 23 items late | Lateness is set against what was saved in an epoch, and a cut has an epoch's grace | none late |
| At ten times the capacity, nodes took 113,863 reports before all refused, were stale for 25 s, and then took 37,000 in five seconds | A pace after each refusal, and light new mail passes | 33,000 at first, and the test passes |
| 130 peers on 1.4 cores were all stale from the 25th second | A heartbeat says "starved". When most do, only very light mail is taken | 0.6% of answers stale; the old plane has 2.6% |
| That rule refused mail for 25 s after a roster change | A version has the same grace as a cut | none late |
| Five relays' provers saw a burst at different times, and stopped them at 4,400 and at 9,600 reports. Copies that far apart never count together | A full machine stops some way ahead of its receipts | at 4,200 they stopped within 600 of each other |

That distance was 3,500, and its margin was thin. With 3,150 the test had 6,599 confirmed campaigns, and it needs 6,680. With 4,200 it had 7,935, of which 38 were late. After the switch it failed, as did one more test, and timelines of single holders showed four causes:

| cause | change | before | after |
|---|---|---|---|
| The stop counted receipts twice, and those come at random. So holders of the same mail stopped between 5,900 and 8,400 | Count what was taken | 5,936 campaigns | 8,264, the slowest in 17 s of 20. At 7,000 in place of 6,300: 8,800, and 19.9 s |
| A heavy holder did not count itself among those who draw on the flood budget. So it took the other four for a flood, and rationed them, where its mates did not | It counts itself | with a cheaper plane, 7,665 campaigns, of which 1,010 were late | 8,863, the slowest in 17.6 s. A stop at 5,250 gave only 6,549, so the margin is still narrow |
| The pace shrank while the machine was strained by other holders' batches, down to 4 a second. A batch of 500 then waited for two minutes | It never shrinks, and only pauses | 1,617 deliveries were never accepted | all were |
| In a quiet moment the pace grew to 670 a second, on lines that had saved 25. That called every number, so all holders let their batches in at once | It stays within twice what has been saved | one item late, after the change above | none; the slowest in 20 s of 40 |

`TestABurstOfCampaignsIsPushedBack` then failed on five items of 32,000. Following one showed that a holder's rows took 10 to 16 s to reach its mates. The tempo had fallen though no processor was full, and had cut the budget of that honest overload to a quarter.
We tried letting only a full machine cut it. The slowest item then took 22.9 s from its fourth holder, and not 26.6, but the p99 rose from 18.4 to 21.2, and `TestABurstOfCampaignsIsOutlived` failed. So that was undone.

`TestAllThatIsConfirmedInALastingOverloadIsListed` lost 6 campaigns of 2,783 with no window. Two holders were called at 39 s, and got to those claims after 40 s, two epochs after the rest. We first called the test wrong, and a model that had not written the change showed that the promises say otherwise. A claim is now dated by when its call reached the node, as mail already was.

`TestABurstOfCampaignsIsOutlived` then failed, since one holder on wide but distant links was refused by the rule for thin lines. That rule now spares a peer that has lately saved a quarter of the quota. It is one more special case.
Five other changes were tried, each exempting an honest overload from one or more of the rules for floods. None passed both this test and `…IsPushedBack`, which play the same burst. **So we chose among variants by these two scenes, and both pass with little to spare.**

### After a burst, on real nodes (U230)

The promise check's `held_back` starves 18 nodes during a burst. These are the posts that were refused over two epochs later, on eight cores. Each figure is one run; where the machine was shared, it is marked †.

| build | seed 304 | seed 302 | seed 305 |
|---|--:|--:|--:|
| the old plane | 0 | 5 | 37 |
| streams | 1,117† | | |
| and four times as much mail is light while nothing is held up | 503† | | |
| **and that takes in mail that was refused before** | 2,971†, 2,235† | 3,821 | |
| and each saved report earns two retries; not taken | 1,183† | 3,716 | |

**Both planes break that promise, and streams by far more.** The runs vary too much to show a gain from either change. We kept them since a timeline showed a rested node that refused ordinary mail behind 1,800 numbers that never came again.
The larger cause was [found later, at the jury](a-window-of-proofs.md). After the relief a holder saved 50 to 100 reports a second on cores that were half idle, since it stays pressed for ten seconds or more, and then rations its retries. On three cores the nodes listed about 130 items a second, and were stale for 25 to 35 s.

**Refused mail is still not taken in step.** A relay puts a refused batch behind its new mail, so each batch soon mixes old numbers with new, and holders accepted single items up to 40 s apart. With no window, such an item is never listed (P12).
Only confirming part of a batch could keep the order, and a client that knows no such answer would lose the rest. A window, which is the default, makes the order harmless.

What failed:

- **A pace that only grows and shrinks.** Growth of 20% a second took it from 125 to 1,000 before anything was late, since a listing's backlog shows ten seconds after its mail. Shrinking under strain did not help, for strain comes later still. With 5% it passed or failed by chance. What works is a window: the pace stops while what it let in has not left, been saved or been listed.
- **Expecting less of juries on a crowded machine.** Dividing the planned listings by the tempo stopped a burst sooner, and made 2,183 items of `TestABurstOnSharedCoresIsListed` late. Dividing only where a node's own ticks were late stopped some holders and not others.
- **Letting a batch in by its oldest eighth.** Relays mix old mail with new, so the mean of a batch's numbers is long in coming. But the eighth let in 7,000 reports within five seconds, and 12% of answers were stale.
- **Ending the pace once the relay's backlog looked small.** A node sees only what has been offered, so one took 9,000 at once.
- **Forgetting what was spared.** Light mail that was taken from a refused batch came again as new in the next epoch, all at once, and so real light mail was refused.

## Thin lines

At five times what 1 Mbit/s carries, **no report was saved at all** for 80 s, and repeated Asks took a fifth of the line. A seal named reports that its mates had yet to be sent, and failed while they fetched them.
The last column is the slowest listing of light mail, an epoch after the relief, at 5 and at 20 times the capacity. The test allows 7 s.

| change, each on top of the last | seconds |
|---|---|
| The pace alone | 13.1, not run to its end |
| Ask only about what has left, earn retries by receipts, end a page where the window does, and send refused mail in the slow lane | 9.0, 14.9 |
| Keep half of a window for the first lane, and let carriers keep a holder's slow rows slow | 7.3, 11.6 |
| A backlog's window narrows at a third of the delay at which the link's does | 6.3, 9.1; some confirmed mail was then late |
| Refuse once 128 reports wait for the lines, and take no backlog meanwhile | 4.3, under 7 |

Allowances then came to grow through an epoch, so that one batch of refused mail used them up, and light mail took 18 s. A row that is sent as slow now leaves its holder's allowance alone.

The narrow window is only for full lines. On full processors it hid 2,500 reports at each holder, and 49 items were late.

At twice the capacity nothing is refused. There the trouble was recounts from four holders to five, which pressure had put off, and which all came when it ended: 40 kB/s of 94.
Giving streams half of a link on which they wait took the slowest listing from 9.8 s to 9.2. Leaving those counts as they are passed the test.

## Forgeries

A liar with a backlog of true reports earned trust, and then got some 60 forgeries past each link. Honest peers carried those on, until 459 of 622 honest links were suspected, and verifying took 4.4 ms of each node's 18.
A failed spot check now looks back at the link's unchecked reports. Suspicion also outlasts a new link and a new version. After a roster change the forged rows on 28 nodes' shelves fell from 6,208 to 336, and no honest link was suspected.
We first blamed this for the late items, and it was not their cause.

A seal with a name that had been withdrawn was wanted again in every tick. Dropping such a seal, by itself, took the reports that are sent on request from 30 kB/s to 22.

## Not done

- **A version still makes a burst.** Traffic is 9.8 times the calm's for two seconds, and over twice for fourteen. Dealing a report out anew costs about 0.94 of what its first delivery did. So staying under twice the calm would make the last epoch take 28 s to move. [That has since been mended](an-even-hand-over.md).
- **L130,** the same cut on machines a quarter slower, still fails. 162 items and 29 counts are late, where 956 items had been, and the large relay is stale for over 10 s after the heal. An early run had 125 late.
- A cheaper twin and cheaper receipts were not built. Keepers' names are a quarter of the bytes in committees of twelve, and grow with the square of a committee.
