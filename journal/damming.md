# Damming a flood of claims

## How we knew

`siege` with claims, 200 nodes on eight cores, had 588 violations in one check and 37 at the commit before. We feared that we had made it worse.
Played side by side on eight cores each, the two commits had 652 and 277. So both were broken. The same trace with stamps had none, and a p99 of 2.6 s.

The timeline said why. By the second minute nodes refused 97% of real mail, **and the machine was still full**. Pushing back slows only honest relays.
A forged stamp dies at the first honest peer, but a claim is true: 66 liars made 33,000 a second, twelve times the real mail, and each was checked once and stored 20 times.

A flooder cannot be told from a large relay. One sends 500 a second, and a relay with 30 times the mean, which must lose nothing, sends 420. What gives a flood away is that there are 66 of them.

All figures are measured, one run each, with step-by-step logging, on eight cores of a machine whose speed wanders. Seed 9416:

| | violations | accepted | stale | kB/s in |
|---|--:|--:|--:|--:|
| as it was | 652 | 44% | 32% | 535 |
| a crowded member puts off reports of holders over 4 times the mean | 150 | 67% | 7% | 518 |
| and proves few of the items that only they hold | 17 | 66% | 8% | 480 |
| and editors do the same; [the new gate](torn.md) | 0 | 59% | 2% | 448 |
| and a shortage is remembered for a minute | 0 | 69% | 1% | 495 |
| suspects are over 12 times the mean, and stay suspect (`144372b`) | **0** | **76%** | 1% | 339 |

## What we got wrong

**We thought that storing the flood was the cost.** It was a quarter of it. Once that was halved, the jury was still full of fakes, which looked quieter than before: loudness is counted from
the reports that get in. So members and editors now go by the same list of suspects.

**A dam hides the flood that it holds back.** Liars' volumes fell to the limit, some dropped under it, and one name that is not suspect let in every fake that it was on.
We tried counting each dropped report four times, but a member never sees a liar whose way to it starts at another liar. Now a suspect stays one for as long as anything is being put off.

**A limit of four times the mean caught honest relays.** In a `dkim` run three items with four holders were never listed, and each needed the largest relay. Its private mail was being put off too,
and we take it that its part in campaigns queued behind the retries. Such a relay now slows its own intake to what the dam lets by, so that it refuses mail instead of losing it. Its reports of items that others hold are taken.

**A flood never ended**, in one version, since a liar's ordinary mail was enough to keep it suspect. A unit test showed that.

A reviewer then found four ways to turn the dam on honest peers, and each has a test or a rule:

- Liars became suspect with claims that they did not share, so had no load, and then claimed real campaigns. Members took them for the quietest holders, and proved the campaigns by their names. 33 of 60 were buried.
- They could do the like by flooding only the desk. A second proof now has all of an item's holders.
- They could make a relay suspect with its own true reports, bundled for the wrong committee.
- They could clear their own names with forgeries that nobody is convicted for.

## Only when short, or always?

Putting off reports costs a large honest relay its mail, so it is done only where CPU has been short. Giving the flood's items less of the jury costs little, and a `dkim` jury runs out of *room* while it still has CPU. So that is always done.
With `dkim` under `hostile`, the time from a holder's report to a good count was 22 s at p90 with the rule only when short, and 14 s with it always; but those runs had 24 cores and 32.

## What is left

- **The machine is still too small, and mail is still refused**: a quarter of it above, much of that the largest relay's. Time to flag is then a minute or two at p99.
- In a flood, an item that *only* suspects hold gets a trickle, and behind a dam it may never be listed. That takes T honest relays, each with over 12 times the mean mail, and no other holder.
- Liars who stay under the limit, or put one quiet name on their fakes, are not dammed. Quotas and [bills](full-jury.md) still bound them, as before. In `hostile`, where forgeries close many of their flows, about half of the members stop seeing a flood.
- The first ten seconds of a flood get in whole.
