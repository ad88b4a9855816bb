# What has been listed

**An item is owed a listing when its reports prove more than the heads have listed, and a member gets both back after any loss.**

## The problem

Reports are kept for a week, and entries for three epochs. So a member that finds a campaign on its shelves must know whether that was listed. It had notes of the entries that it had seen lapse, and nothing ever refilled those.

Two logged epochs stood in for what it had missed: when its disk first had the list, and before when its doubts were settled. They erred both ways. [A restart forgot late mail](bugs/a-restart-forgot-late-mail.md), and [newcomers](bugs/newcomers-listed-the-window-again.md) or [restored members](bugs/lost-disks-listed-items-again.md) listed old campaigns again.

## The options

| option | result |
|---|---|
| log the settled epoch before signing for a late report, and have followers log the other | not built. It mends two cases, and losses of notes still add up until most jurors lack them |
| give a restored member the wiped one's rule | not built. Mail that was saved just before all members moved would never be listed |
| ask the remembered listings, which lookups use | not built. They have no counts, and the core may not read a disk |
| **refill the notes from the summaries that heads lead to** | chosen. Nodes already kept, fetched and verified those, so no message or format changes |

The two epochs and their log record are deleted. An older log's record is skipped.

## What the first trial left

The first trial, on 255bbc7b, passed all the scripts below. A reading of it found these.

- **Liars could repeat a listing until most jurors were refilled.** A test showed it, also with no lost disk: three of nine were cut off, and the three liars voted with them. A juror now hears no late proof of an epoch that it may have missed, until its node has fetched the summaries.
- **Liars could still use [an old jury](bugs/the-old-policy-outlasted-its-version.md).**
- **The age of the summaries went by the machine's clock.** It now goes by the node's epoch.
- **Each start took five minutes to refill a full archive.** See the costs.

The trial had mends of its own for [U231](bugs/a-low-count-outlasted-the-right-one.md) and [O303](bugs/a-changed-byte-crashed-the-node.md). For U231 it raised the entry that expires last before the other. That holds only if every keeper proves in that order, so we kept the rule that goes by the list alone.

We thought of taking a refilled member for sure of the past, which would end all doubtful proofs. But a listing that no summary has would then hold up its pulses for a week. So it stays in doubt, and [never quite gives up](bugs/a-dropped-proof-was-given-up.md).

## Results

The scripts ran real processes, once each. All exited 1 on 255bbc7b, but K302's, which exited 0 although it had listed campaigns again. One further run of K302's failed in setting up, under load.

| scripts | after |
|---|---|
| W304, H303; W303, H302, O302; both of U260; K302 | 0 |
| W302, H300; U231; U272; K305; O303 | 0 |

In the trial, 255bbc7b had left 3,661 late campaigns unlisted in some folders. The trial opened those whole, listed them, and repeated none of 20 that had lapsed. `e2e/upgrade` now has smaller such folders. Our first try at writing those lost nothing, since the late holder's own log had it prove its mail.

A tester then found that the refill [skipped true summaries after a departure](bugs/restores-after-a-departure-listed-campaigns-again.md). That is fixed.

## Costs

| a start with a full archive: 512 MiB, or 12 million notes | the trial | now |
|---|--:|--:|
| CPU | 27 s | 9.7 s, on crowded cores |
| notes in a tick | 2,048 | 8,192 |
| so it lasts, by count | 5 minutes | 77 s |

The trial sorted a block again for each part, and that is now a merge. The new figure is of `list.BenchmarkRefill`, and leaves out the goroutine that reads the archive. So the two may not be alike.

Meanwhile the member proves no closed epoch but for reports that it has just signed for, and hears no late proof. So if most jurors restart together, late mail waits for that long, and for their fetch. A fetch that never ends holds it up for twelve epochs.

## What is left

- Among 400,000 members the archive holds about a fifth of a week. Older late mail stays unlisted if all its keepers restart between saving and proving it.
- A listing that no summary has can be repeated once, if most jurors have lost its note.
- [K305](bugs/a-listing-that-lapsed-in-an-outage-was-never-shown.md) remains where half of the jurors fail too, and [K308](bugs/a-filter-hides-a-late-wave.md) is open.
- The lab's peers have no nodes, so a stand-in gives them the summaries. It loses none. Only `remember`'s tests and runs on real processes meet the true archive.

## The invariant in the tests

Every scene and every simulation now ends by checking it. A scene that still owes an item is healed, and has six epochs. A simulation cannot go on, so it judges an item only if its last three epochs were well.
At first that meant only that they had no outage or declared overload. `TestEachLimitSlowsTheNetwork` starves its machines to the end without declaring it, and so failed. Most peers must now have been current too, and the rest is printed as unjudged.

In one run of the scenes, 795 worlds had items to judge. They listed about 72,000, and none was missing or repeated. About 13,000 more had enough copies but too few saved when their scenes ended, and went unjudged. So did the repeats of about 10,000 of which liars may have made copies. The audit found no new bug. `TestTheAuditFindsWhatIsPlanted` shows that it can.
