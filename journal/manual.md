# Shortening the manual, and founding by it

## The problem

At f4d6724b the README, the changelog, `CONTRIBUTING.md` and `docs/` had 68,700 words. The aim is 40,000, with no promise, limit, format or upgrade step lost.
Six pages on the protocol and the lab, with 23,000 words, were being rewritten with the code, and were left alone.

## What each cut gained

| pages | before | after | what went |
|---|--:|--:|---|
| security | 6,056 | 4,558 | cases that the known issues have; [finer attacks and their measurements](attacked.md) |
| promises | 5,344 | 4,162 | [the test beside each promise](what-checks-each-promise.md) |
| the roster's four | 5,810 | 4,472 | [how ballots are timed, and a day's costs](authorities.md); refusals that explain themselves |
| scale | 1,434 | 484 | [the tables of protocol 2](large.md) |
| the API | 2,112 | 1,382 | what `openapi.json` says |
| keys | 2,789 | 2,330 | a second table of scores; [single runs](one-key-that-marks.md) |
| the guide's seventeen | 12,763 | 11,164 | sample output, the status page's own words, repeats |

**The aim is missed:** about 59,000 words are left. The journal gained 7,200, but most of those are the longer form of something that stayed.
Nearly all that is left on these pages is a command, a condition of a promise, a limit or a format. To reach 40,000 the product needs fewer rules.

Not taken: moving the checker's exact conditions, or the formats, to the journal. That would lower the count, but the journal is not kept up to date.

## A page for each role

The protocol's one page of 9,000 words later became an index and nine pages. Each role's begins with what it keeps, its invariant and its messages.
They are not in a folder of their own, since the package and the test of links look only in `docs/`.

That made nothing shorter, and the counting window had added to it. We then compared every pair of sentences in `docs/` by their rarer words.
Of the 70 closest, nearly all were two different rules of one form, a promise beside its rule, or one line that a task's page needs. Removing the rest saved about 100 words.

## Writing it anew

At 5c2b403c the README, the changelog and `docs/` had 63,000 words. Two rounds of trimming had concluded that nothing was left to cut. That was a wrong guess, which came from asking of each sentence whether it was true and unique.
Most were. But the protocol's pages had become a second copy of the code, in the code's own words, and no stranger could follow them.

So we wrote each page again, asking what its reader needs.

| pages | what went | where it is now |
|---|---|---|
| the tasks | flags, error messages and rare cases; three pages were merged into others | `--help`, and the messages themselves |
| the changelog | a line for each fix | the bugs' files |
| the promises | the checker's tables of cases. Each promise in them became a sentence | `internal/lab/check` |
| security | most rows of the odds | `docs/results/odds.py` prints them |
| the protocol and the core | timers, tie-breaks, and a glossary of 31 rows, which one worked example replaced | `core/params`, and the comments beside each rule |
| the lab | what each finer attack does in each role | `lab/trace` and `lab/liar` |

That left about 38,000. Every format stayed. The cost is that the protocol's pages no longer claim to be enough for a second implementation: a few rules of validity, such as the bar around a roster change, are now a link to `internal/rules`.

We then read the fixed list in `contrib/promise-check/promises.md` against the new pages. The first draft had lost about twenty small promises that stood outside the page of promises, such as that a link is back a second after a cut heals. They were put back. A second reading, by a model that had not written the pages, found eight more conditions that the new wording of the four main promises had dropped or loosened. Those were put back too.
We searched the code and the journal for a dozen of the reasons that were cut, and found each. Two tables of scores moved to [their](spam-reports.md) [entries](one-key-that-marks.md).

## Seven operators, by the documents alone

On loopback, with epochs of ten seconds. A campaign became `popular`, then `spam`, and a newsletter was cleared by three members and uncleared by one.
Each founder gives four commands: `keygen`, `init` or `roster show`, `authority run` and `join`.

| what went wrong | the fix |
|---|---|
| Two of seven founders gave `join` before enough authorities ran. It failed, and took a fifth command. The rehearsal hid that with `sleep 5` | A founder's `join` waits: `TestAFounderWaitsForTheAuthorities` |
| The guide did not say that two commands each keep a terminal, or what a link looks like | It does |
| `check FILE`, `clear --authority` with a node's folder, and `--for 90d` failed without saying the fix | They say it |
| **A slow campaign is not listed.** One copy every 1.2 epochs reached all seven relays, and stayed `not_popular` | None: there is no counting window beyond the epoch. The README's limits say so |

## Two doubtful statements

**"Liars who each flood with over 530 keys a second fill the batches"** holds, for liars who batch nothing. A member batches 40 times `planned_mail`, P, and two thirds of them do so.
Each report is batched at its home and its twin. So liars at L each fill the batches when 2 × (2P/3 + L/3) = 40P × 2/3, which is L = 38P, or 532.
No attack of the lab both floods with true reports and batches nothing, so that figure is arithmetic. Liars who batch as usual need about 810.

**"Where a relay takes over 250 fingerprints a second, raise `planned_mail`: 39 gives batches for most of what a node takes"** was out of date.
The limit is 530, and 28 gives 1,064, which is over the 1,050 that a node takes.

These are single simulated runs of `TestALargeRelayIsSavedThoughLiarsFloodAtJustUnderItsRate` with other numbers, where liars batch as usual:

| peers | keys a second: the relay, each liar | `planned_mail` | followed reports saved | p99 to `saved` |
|--:|--:|--:|--:|--:|
| 24 | 580, 530 | 14 | all | 3.4 s |
| 18 | 1,000, 950 | 14 | 95.8% | 35 s |
| 18 | 1,000, 950 | 28 | all | 2.5 s |

The second was first tried among 24 peers, and stopped when it had taken 10 GB.
