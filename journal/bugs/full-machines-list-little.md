# Full machines list little (L130)

**Open.** This is what the fix of [L111](a-proposer-starves-on-a-full-machine.md) left. Items are listed late or never, and nodes say `stale`. None denies an item that is listed, and nothing saved is lost.
`TestOverfullMachinesRecoverFromACut`, in `internal/lab/sim`, is **expected to fail**.

**How it shows.**

- `siege` with 1,000 real peers on 32 cores: 46 to 67% of the answers were stale, and every item was late.
- 1,000 peers on 112 cores that were 55% busy had a site cut off for 15 s. They did not recover while mail flowed, and 2,415 items were never listed.
- Simulated cores that get five times their capacity list about a quarter of their best.
- 84 simulated peers on full machines list 11 items late, and 125 after a cut. With a third more speed they list none late.

**Causes, as far as we traced them.** [The pace](../strain.md) governs only the sending of mail. These costs do not shrink with it:

- Taking mail in, checking its stamps and logging it.
- Updates. Each costs every peer a certificate and a sync, and a late jury still makes three or four a second.
- Jurors. A late jury is widened and its stand-by is called, so over 300 work where 105 did.
- Frames, heads and the liars' junk.

During a cut, retries and fallbacks more than double what is carried. After the heal one pace holds all holders alike, so the largest relays' mail waits longest.

**Tried.** Having all recounts wait for a full jury helped a little, and is kept. Having starved peers heed their jurors at once halved the listings. [strain.md](../strain.md) has both.

**Left to try.** Check a held report's stamp only when it is sent. Lengthen the beat with the strain. Let a cut slow retries as a press does.

**In three sites, at `873f100e`.** Among 1,000 peers on machines 53% busy, a 15 s cut of one site lost no item, but 2,751 counts were late. A second roster change, two epochs after the first, left 173 items never listed.
See [the runs](../three-sites.md#what-the-last-four-clusters-showed), and [what a change costs](../roster-change.md). No test reproduces that second overload.

## A regression: the overload outlasts its cause

`TestPromiseOneReturnsAfterTenTimesTheCapacity` passed at `a4c60e4b`. It then failed, and **is mended,** with its limits and seed unchanged.
A starved node took about 550 of the 1,000 deliveries that it was offered each second. So the surge ended at 22 s, but its mail went on coming until about 51 s, and items that then fell due were late or never listed.

The cause was the rule that puts a starved node's ticks before its mail (`10874d81`, `bae47388`). Nothing bounded what it left with the relay.
We had thought that `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity` passed because less mail was taken. But those nodes take 190 of their 200 a second: the rule only evens out their ticks.
So a node that is current now takes mail at once while its callers have 1,000 sightings waiting.

| ticks go first while what waits is under | ten times: violations | five times: listings, of the 1,228 needed |
|---|--:|--:|
| any number | 2 | 1,417 |
| 2,100 | 0, but 2,592 of the surge's items fell due after it | 1,417 |
| 1,050 | 0 | 1,391 |
| **1,000,** on other seeds | 0, 0 | 1,339 |
| never | 0 | 964 |

A relay that has fewer than 1,000 in its calls at a time is still slowed as before: the node cannot see its backlog.

| tried, and not committed | outcome |
|---|---|
| Undo `95af1d3e`, at which the test turned | Its seed passes, by luck: two other seeds fail either way |
| Hold earlier epochs' mail back while pressed, or at any slow tempo | No change |

## A cliff at four times the planned mail

`siege --rate 50` among 360 broke promises on a machine that was 73% busy on average. Members had refused reports room, so their epochs were beyond the common room.
From there on a member [trusted](../trust.md) no report, and after one refusal it verified the whole epoch again. All members got there together, in each epoch's last seconds.
The common room shrinks as the network grows, which is why smaller runs had not shown it.

We gave 48 simulated peers, in committees of 16, the common room of 360. In the four seconds around the epoch's end, checking reports took 1.74% of a core, and the whole peer 3.93%.
Trust now ends, and the audit is made, only for the holder who is out of room: 0.29% and 2.57%. Committees of 30 store twice as much. **The run of 360 was not repeated with this change alone.**

## Why overfull machines do not recover from a cut

These are the simulator's charges in `TestOverfullMachinesRecoverFromACut`, in hundredths of a per cent of a full-speed core. A peer's equal share of its machine is 142.

| | the mean peer | the largest relay | machines busy | tempo | violations |
|---|--:|--:|--:|--:|--:|
| without the cut | 130 | 365, of which 256 only take its mail | 88 to 98% | about 3 | none; p99 6.0 s |
| from 5 to 35 s after the heal | 142 | 207 | 98 to 100% | 4 | 133 listed, 216 count |

So they carry the calm load, with 8% to spare, and the largest relay's machine with 2%. The cut saves little while it lasts: 116 to 130.
After it, we reckon that the mail which could not cross takes 3 s of every machine. That is 37 s of the mean one's slack and 150 s of the fullest one's, where promise 1 leaves 40 s from the delivery.
Meanwhile the cores are shared equally, and a large relay gets less than taking its mail costs. The largest ticks once a second and holds 5,600 reports back.

This does not show that no fix exists, as saving could wait for listing. Ignoring the pace tenfold left 33 listed and 261 count, and added 5 stale. Cheaper nodes are what has moved this edge so far.

## A late jury held all mail back

After a site's cut among 1,000, at `33003f47`, 135 items were never listed and 7,800 reports expired unsent. The pace stayed near 14 for a minute, also while the machines were 68% busy.
Of the 273 peers that were not pressed at 80 s, 226 were exactly at their floor. We infer the cause from those samples; no test reproduces it.
A peer that had sent a first proof again went by its seven or so neighbouring jurors, whose word is 3 to 14 while listings wait. And no word rises far above its own peer's pace, so those held the rest down.

That relieves a jury little, as it stops only the large relays. A proof that waits is sent again, but mail that waits expires. So the jurors' word now holds back only recounts.

One run each of that cut: with this and the jury's putting listings before recounts, no item was unlisted, and 543 counts were late. The jury's change alone left 213 never listed.
**This change alone collapsed:** the list was old for 30 s, and 5,648 items were never listed. The first run's machines were a tenth quicker than the others'.
So the jurors' word still holds mail back once the list is 18 s old. That rule came after those runs, and no test shows what it gains.

## The overload scripts, last run

Each is one run on real processes, once members [always kept old reports](members-saw-no-sign-of-late-reports.md). Only e was run again after [its own fix](a-starting-node-kept-mail-waiting-for-the-list.md), and none after the bound on those reports was mended. Every control exited 0.

| script | exit | |
|---|--:|---|
| a1, a burst | 0 | All holders took 3,241 of 10,000 campaigns; 100 of 209 answers were stale |
| a2, large relays | 0 | They took 15,337 of 20,000 |
| a3, a long cut | 0 | All 30 were listed after the heal |
| b, denials after a burst | 0 | 84 of 159 answers were stale, and none wrong |
| d1, a split | **2** | None of the 400 later campaigns was taken by all its holders: [still open](an-old-list-held-the-pace-down.md) |
| d2, a burst with a window | 0 | All 499 later answers were right; 23 of the 363 before had lapsed |
| e, two outages | **1**, 0; then 0, 0 | 53 were never listed in the first of these four runs |

No answer in them was too low and not stale, as far as a to d judge that; e had up to 12 counts that missed their deadline.

**Leads that nobody has repeated.** A small network had not recovered 230 s after a burst and a cut. A drained one with a full window went stale as an epoch began.

## Under streams

We tried `TestOverfullMachinesRecoverFromACut` again at `005850f4`, and it still fails. Each row is one run of its scene, with the test's seed. The test has a speed of 0.17, and its twin, which passes, 0.22.

| cores' speed | change | violations of `listed` | of `count` | p99 to flag (s) |
|--:|---|--:|--:|--:|
| 0.17 | no cut | 0 | 0 | 16.8 |
| | none | 90 | 8 | 66.5 |
| | no peer is ever backed up, or refuses for being stale | 6 | 0 | 33.7 |
| 0.19 | none | 3 | 0 | 34.7 |
| | no such refusals | 1 | 0 | 21.1 |
| 0.205 | none | 0 | 0 | 21.3 |

Before the plane was made cheaper the second row had 164 and 38. **The limit is one peer.** After the heal the large relay ticks 0.4 to 1 s late for 25 s, on its share of a core. It is stale for over 10 s, and its unsaved reports grow from 4,500 to 9,200. An ordinary peer that we followed was back under 50 ms in 13 s.
Refusing its mail makes fifteen times as many violations as taking it, since those items are due whether it takes them or not. But the rules for refusing are what keep a true overload short, so we did not drop them, and the test fails without them too.
What is left to try is to let a peer that is stale put its own backlog off until it has the list, and to refuse only where the *network* is behind.
