# Counting over a window

## The problem

Copies counted together only in two epochs, so ten minutes. Seven operators sent one campaign round their relays. With copies 3.5 minutes apart it was never listed, though all seven got it.
On the corpora's own times, that rule scores 0.3% and 3.4% of the spam. Longer epochs are no cure: with an hour, joining took nearly four.

## The choice

Delivering a report stays as it was, and ends with epoch d + 2. Keeping it is a package of its own, with one rule: **a member takes from each partner what that one has for its committee.**
Among up to 1,024 peers every member has a neighbour in every committee. So the same rule levels mates, refills a disk, joins home and twin, and hands over at a roster change. [docs/window.md](../docs/window.md) has the rest.

Only this design was built. The others were set aside by arithmetic:

| question | chosen | not chosen, and why |
|---|---|---|
| what mates compare | a salted sum for each epoch, and a cursor | Longer-lived batches: five quiet peers' pass the 16,384 offers in two days. Names alone: 8 bytes × 21 mates for each report, and the whole window again after a restart. Sums alone: one new report from a liar has an epoch sent again, without end |
| hand-over | the new member asks | Old members that push cannot tell when to stop, as liars can forge any acknowledgement |
| old keys | the roster names the last 1,024 | Keeping versions for a week: there can be 500, a newcomer fetches eight, and peers that disagreed on a report's truth would ban each other |
| the bar for claims | unchanged; a key that has left proves nothing after 13 epochs | Raising it by one for each such key: the key adds one to the count and one to the bar, so it gains nothing, and an exodus would stop all listings for a week |
| where reports are | in memory, at up to 320 bytes | On disk, with some 80 bytes of index: four times the window, but a read for each report at each hand-over, and rules for bytes that rot |
| which file | the log's file of the epoch in which they expire | A second log, with a second sync |
| a network that outgrows it | gets the longest that fits | Refusing the version would stop all joining |

## What it gives

Recall, from `tallylab score`, for sa and modern (model-labelled), with marks and hints: 0.3% and 3.4% in ten minutes, 3.6% and 7.6% in a day, **8.9% and 9.6% in a week.** Rspamd's hashes give 8.8% and 9.3% in a week.

`TestACorpusIsMarkedAsReplaySays` plays a corpus through seven simulated relays. An hour is an epoch of 10 s there, and campaigns are moved by whole weeks, as the corpora span years. It plays marks, and no hints.

| | `replay` marks | the network, if relays get copies in turn | if at random |
|---|--:|--:|--:|
| modern, from four copies | 194 | 193 | 136 |
| sa, from four copies | 0 | 0 | 0 |
| sa, from two | 37 | 37 | 33 |

So the network does what `replay` says, but `replay` flatters seven relays: copies often come to one that has counted already.

## What it costs

One simulated run of each, with epochs of 10 s. CPU is by the simulator's price list, for the mean honest peer.

| | % of a core: one epoch, a window | kB/s |
|---|--:|--:|
| `slow`, 7 peers, a window of 500 epochs | 0.85, 0.87 | 2.2, 2.6 |
| `siege`, 48 peers, 6 keys a second, 6 epochs | 1.90, 2.17 | 104, 116 |
| `siege` by claims, 16 peers, 4 epochs | 4.5, **13.4** | 686, **1,456** |

The last is the worst. Each of the flood's claims is verified, where a member without a window checks one in 32. And mates differ in which they got, so each sends its shelf whole, once. Sums of parts of a shelf would not help against a flood.
Without a window, the summaries of `siege`, `churn`, `partition` and `rosters` were the same bytes as before. The package and its hooks have about 1,150 lines, where 900 were the aim.

## Wrong guesses

- **A hook for each stored report** seemed simplest. But the two copies are in two files, and a crash between their syncs would leave a report that the member signs for and the window lacks. So the keeper reads the member's reports by a cursor, and reads them all again after a start.
- **Half of all partners** seemed enough to catch up under a new version. Among 400 peers a committee is that half by itself, and may have no old keeper. A test showed it, and a third of the others must now answer too.
- **256 bytes a report** was too few: a full store took 779 MiB and said 750.
- **Remembering the version under which a report was verified** made two versions undo each other's work at every question. `TestNetworkOutlivesItsFounders` asks 20 a second, and failed twice on a busy machine with late recounts around its roster changes. A record now remembers the key, and the test passed.
- **Sums that left the evidence out,** so that liars could not make mates differ, also hid a claim that its holder had signed anew under a new key. Liars can make mates differ anyway.
- **Shed reports first left gaps on their shelves,** to keep cursors valid. With a version an hour the gaps would outweigh the reports. Shelves are now closed up, and partners compare again.
- An attack then found [five more](bugs/five-ways-through-the-window.md).

## Open

- A holder keeps its own unsaved reports too, so a long cut loses none. But with three committees or more only two partners ask for each, and both lie one time in nine.
- An item that became popular in a long cut or outage is [listed only at its next copy](bugs/a-late-report-lists-nothing.md).
- Hand-over has been simulated among 400 keepers and 130 whole peers, and run among 34 real ones, with little mail. A planned week of mail has been levelled only among seven keepers.
