# One store, and one way to move a report

## The problem

At 546f15f5 confirmed mail was still lost. Under overload with no window, 3,647 items that five relays had confirmed were never listed. With restarts among 1,000, two runs of three never listed 96 and 20 items.
A report moved in ten ways, and the last two fixes of that half had broken other tests and been undone. A design review, by a model that had not written the code, advised keeping the jury, the heads and the list, and replacing the rest.

[The specification](../docs/protocol-counting.md) says what was built. It is behind the build tag `streams`, beside the old plane, until it passes all that the old one does.

## Designs that lost

| design | why not |
|---|---|
| A few paths, until a receipt comes | Liars hold 5.6% of committees, and one can sign and drop. Four paths then lose 16% of reports (arithmetic) |
| A stream from each holder to each committee | It takes 400,000 cursors, and dies with its holder. Without members' hand-over, 6 of 111 roster tests failed |
| One log in the order of arrival, with one cursor a link | Only on paper. A wiped peer's refill would wait in front of new mail, and a name could not be looked up by its shelf |
| Statements of completeness in heads | They stop at about 1,000 members, and miss the open epoch |

**A prototype** of cursors on links, with its shelves in memory, held its invariants over 600 simulated seeds. Among 420 processes it took 1% of a core each, and 103 kB/s. It had no tickets, key changes, budgets or twin, and no listing.
Two of its tries failed: banning links for many forgeries banned honest carriers 589 times in 120 seeds, and a seal every second with the standard library's Ed25519 cost twice as much.
An attack on it then found seven faults, among them that a version erased saved reports, and that a home which was down listed nothing. So the twin stays.

## Where we left the prototype

- **Marks on rows.** The prototype worked out from a report alone where it goes next. With a twin and several hops every carrier would then serve both, and a report would reach some 20 committees and not 7 (an estimate). A row now says where it is bound.
- **Lanes and credit, in place of rooms.** Rooms refuse reports, so cursors had to be marked as having skipped, and one liar could then stop all mending. Now nothing is passed over. A flood only waits, in a lane of its own.
- **Names of 12 bytes.** With 8, a holder can make two reports of one name with 2⁴⁰ hashes, and spoil every seal that has it.
- **Visits, in place of signed hand-overs:** see [vouching](vouching.md).
- **Every receipt is verified.** The prototype only spot-checked them. That costs 0.2% of a core, and is worth another look.

## What attacks found

A model that had not written it attacked the specification on paper, and made 14 points. Seven changed it at once, and the release of old generations followed. Ported tests and liars then found these:

| fault | change |
|---|---|
| Four liars filled the whole disk budget in 32 s, through the keepers' lane | Any lane that is in debt waits at three quarters. Floods slow to what a window can keep |
| At two hops, a committee that was down cut every way that led through it, so holders' reports ended in different spares | The mark *around* |
| Reports that reached a spare on different paths never met | A spare shares an item of which it has more than the list shows |
| A suspected link could decline to verify, for ever | It is ignored for a minute |
| Any mate could send a known report to all six choices | Only a holder's marks count, and only for home and twin |
| A second damaged record in one run went unnoticed, and members signed low counts | Each damaged shelf is a loss, and is rewritten at once |

We first made a detour only where the next peers of *all* a row's committees were silent. That left too few paths where liars answered for a dead home. Going by the last choice alone is what the old plane did.

**How many choices.** With three, 4 of 43 scenes of delivery and saving fail. With four only `TestOneSoundCommitteeSavesEveryReport` does, in which just the sixth committee signs. We kept six, though each choice is one more committee that a tally needs.

## What it costs

**It costs more than the old plane, and 1,000 nodes do not fit.** These are real processes on 32 quiet cores, under `siege` with the lab's stamps and no window, a third lying. Each plane meets liars of its own.

| nodes | plane, commit | an ordinary node's CPU (%) | tempo at the end | kB/s in | p99 to `popular` (s) | violations |
|--:|---|---|---|---|---|---|
| 600 | old, d5795b3b | 3.02, 3.23, 3.13 | 1, 2.8, 1 | 195, 198, 201 | 10.0, 12.2, 10.1 | none |
| 600 | streams, cffa5147 | 3.90, no result, 3.93 | 3.8, 2.3 | 257, 260 | 16.8, 12.7 | none |
| 1,000 | streams, e9b1b6e3 | 3.42, 3.44, 3.12 | 4 | 246, 264, 259 | 79, 197, 79 | all 5,102 listings late; 76 to 91% stale |

The run with no result passed our limit of 150 s, while the host took much CPU. With claims, a window of an hour and 33 fakes a second from each liar, three runs of c9a98228 among 1,000 filled the machine, and none had ended after 260 s.
The liars cost 4.3% each against streams, and 1.8% against the old plane, which is five cores among 600. With no liars, 48 nodes on a busy machine took 3.0% against 2.9%, and `saved` took 4.0 s at p99 against 7.1 (one run each).

What each change gained, by profile:

| change | before | after |
|---|--:|--:|
| Trust a link only as it brings true reports, and look less often for withheld names (51 nodes, one run each) | 6.4%, 386 kB/s | 4.0%, 161 kB/s |
| A hint for each row, so that a lane need not look at it | 0.35 among 1,000 | 0.12 among 600 |
| Ignore a link's Asks for a holder after a forgery | 0.53 among 600 | not measured |

Seals and keepers' names also slow with the tempo now. That was not measured by itself. Of the plane's 1.6% among 600, verifying took 0.65, following 0.5, serving 0.27, receipts 0.2 and signing 0.16; those overlap.

We guessed that the plane would take 4,000 lines. With its store, its prover and its glue it has 8,100, and the core that this build links has 21,500.

## Not yet decided, or not done

- **What the twin is sent.** It gets every report on every path. The other design has not been built.
- [Each version still deals every report out anew](what-a-version-moves.md). Old generations are released, but only where all committees were inherited, or the disk is half full.
- Forgeries that have been found stay on their shelves, and are handed over.
- A slow report can be called saved before any mate has it, since a mate without credit is not waited for.
- A count waits for Levels, and those wait for a hand-over. Liars who give each path other junk can hold Levels up too. Tallies are then stale.
- A holder whose every path has a liar takes a detour only while it has no receipt. Liars who also hold its home can give it one.
