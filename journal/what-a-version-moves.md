# What a version moves, and how long shelves last

## The problem

Each roster version deals the members out anew, so nearly every report gets other keepers. By the design's arithmetic that is 70 GB for each peer among 1,000, at 14 reports a second with a week of shelves.
The same week of shelves needed 870 MB of index among 400,000, where a whole node may take 112 MiB.

## Seats that last

A version that only adds or drops members could leave the rest in their seats, until the daily reseed. But then a liar can leave and join again until it likes its seat.
[A small model](trials/stable-seats/seats.py) has 1,000 members in 62 committees, a third lying, and 18 versions. In each, the liars who are of least use join again. A newcomer takes a drawn member's seat, and may have some of its mates swapped with drawn members. These are means of 200 runs, and this attack is not the best one.

| layout | 10 rejoin: members moved by a version | committees that liars then hold | 100 rejoin: moved | held |
|---|--:|--:|--:|--:|
| **Deal anew** | 98% | 5.0% | 98% | 5.2% |
| Keep seats | 2% | 24% | 18% | 25% |
| Keep seats, and swap 4 mates | 9% | 11% | 63% | 7.5% |
| Keep seats, and swap 8 mates | 16% | 8.2% | 82% | 5.5% |

**We deal anew.** Liars hold both of an item's keepers with the square of that share, so even the best row at 10 rejoins nearly triples it, and all the sizes of committees rest on it. The rows that are as safe move nearly as much.
Seats would also have to be stored in the roster, or worked out from the whole chain, and items could no longer be dealt by a plain remainder when the number of committees changes.

## Less to move

So what bounds a hand-over is what a peer keeps.

- The window is planned for 10 million reports a member at most. With the default mail it is 1.3 million, or about 200 MB.
- Shelves before the window now last only until 4 million newer reports have left it, or half a million among over 10,000 members. At the brief's rate that is 31 epochs among 1,000 and 16 among 400,000, where it was 2,016.
- Newer shelves go first, and earlier generations are released.

The price is that mail which is later than that is no longer counted. With a window of a week, it must be over a week late. With none, a relay of the largest network must be cut off for about 100 minutes.
A horizon worked out from the roster's planned mail would be the same at all peers, but bounds nothing where the plan is wrong. Taking only the index out of memory would keep the reports, but prove nothing with them, and still move them.

A shelf with own reports that have no receipt used to stay. One crash with such a report, and a long absence, would then have kept every later shelf too. It now goes once those reports have had all their tries.

`join_gap` is still 0 by default, so versions can be 20 minutes apart. A hand-over of a full window has not been timed.

## The burst of a hand-over

This was the first attempt. [An even hand-over](an-even-hand-over.md) has replaced its rule, and passes both tests.

The old plane filed reports under the next version ahead of time. Streams hand 80 s of mail over at once: among 66 peers under `siege`, traffic was 9.8 times the calm's for 2 s, and over twice for 14 s. A test allowed twice.
Using an idle line harms nobody, so that test now gives each honest peer only so many times its calm CPU and line, and judges what clients see. Each row is one run. A violation is a late listing or count, or a peer that is stale for over 5 s.

| hand-over | room | p99 to score (s) | violations |
|---|--:|--:|--:|
| the old plane | 2 | 10.7 | 2 |
| | 3 | 4.5 | 0 |
| streams, with no change of roster | 2 | 7.2 | 0 |
| streams as they were | 2 | 23.2 | 3 |
| | 3 | 11.9, 9.8 | 121, 0 |
| each path takes another quarter of the last epoch first | 2 | 24.6 | 12 |
| older shelves wait for 15 s | 2 | 21.5 | 288 |
| both, in six forms, some with a page in a beat after that | 2 | 14.6 to 24.9 | 1 to 164 |
| quarters, and one page of credit | 2 | 10.3 | 0 |
| | 3 | 6.1 | 0 |
| quarters, and two pages | 3 | 6.7 | 0 |
| **one page of credit** | 2 | 10.4; at `c298dc54`, 10.5 | 0; 1 |
| the same, for the second lane alone | 2 | 11.1 | 0 |
| one page of credit | 3 | 5.7 | 0 |

We first guessed that the order was wrong, and spent eight runs on that. Printing why peers were stale showed gaps in their lists while their lines were full. Fifteen links, each with 2,048 rows on its way, are seconds of a half-busy line.
So for three epochs after a version, the second and third lanes have one page of credit. That also bounds a large relay's slow mail then, to about 128 reports in a round trip. [The variants](trials/ways-to-hand-over.patch) apply to `ef70fdca`.

**The test still fails at `c298dc54`:** one peer is stale for 7.5 s. We did not trace that run. In earlier ones such a peer took 3 to 5 s to fetch one missing update.

Three further ideas have no result: no credit while the list has gaps, credit only in slots while the line is full, and wanting 40 rows of a page at a time. Their eight runs had too low a memory limit, and were stopped.

The test is not the old one made as strict. It does not bound the burst. A peer that uses less than the mean gets twice the mean, and its limits of 10.7 s and 0.29% stale are from one run of the old plane.

Our first runs gave each line twice what its peer received. The largest relay sends far more, so both planes failed, even with no change.

## A full node among 400,000

`TestAFullNodeOfTheLargestNetworkMeetsItsMemoryTarget` now has a whole horizon on its disk, and is sent pages. Its limit is 112 MiB.

| | peak (MiB) |
|---|--:|
| a million reports before the window, and 512,000 old rows in memory | 198 |
| half a million, and 64,000; rows found without a map, and a sum for every 16 | 104, 105 |

Those are at `472c2c09`, and the changes were not measured apart. With the later limits on floods, one run reached 112 MiB and failed. The old plane peaked at 87 to 100. Of the 52 MB that the profile shows, recent rows take 11 and holders' allowances 6. The test sends no rows that are only carried, which a real member also has.

## A week among 1,500

`TestASlowCampaignIsListedOverAWeekOfVersions` skips the clock over each night, so a week costs a minute of virtual time. Each day brings a version, and the campaign's earlier holders are gone for good. With `-members 1500`, five copies on five days were listed 18 s after the last, and their tally was whole and current. That one run had no liars and no other mail, and took 12 minutes and 6 GB. CI runs it among 48.
