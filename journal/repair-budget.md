# One budget for all repairs

**The problem.** After a site's cut among 1,000 peers, retries, probes and copies went on while less mail got through (L130).
Five mechanisms each had a bound of its own, and that of retries was the pace: 150 times the planned mail. The end of any stall also sent every unsaved report again as a first try.

**The rule.** Retries, the probes after a receipt, rounds, sweeps and what a fallback passes on are *chores* of one loop. They take turns at one budget, which follows only the holder's own mail.
A chore looks for more work only once it has sent the last, so a backlog makes longer messages, and a report moves on to its next fallback no faster than retries can leave.
The ways, the twin and the rounds are as they were, and in calm all fit the budget.

## What it gained

A real reporter among 1,000 peers, with the planned mail, for 80 s (`TestLatenessDoesNotRaiseWhatAHolderSends`). *Late* means that no receipt comes, and a stall ends every 2 s.

| | messages | MB |
|---|--:|--:|
| calm, before and after | 60,600 | 2.0 |
| late, at `a4c60e4b` | 144,000 | 30.4 |
| late, now | 50,200 | 2.6 |

| deleted | in its place |
|---|---|
| The sweeps' ration, a tick's bounds on rounds and probes, the rate of passing on, and repairs' share of the pace | the budget |
| First tries again after any stall | only after being cut off |
| Three timeouts make a committee fail, and its new mail then asks a fallback at once | It has failed once a later one has given a receipt in its place, which lateness cannot cause. Only retries heed that |
| A roll for each tick in which a question came | two a second at most, while pressed |

## The window's pages

When a third of the peers returned, a keeper paged through each differing shelf of all its partners at once. In the promise check's `slow_anyhow`, that went from 0.2% of the cores to 21%.
It now rests a partner whose page was three quarters repeats, for 1.5 s at most. In `TestShelvesThatHardlyDifferAreComparedSlowly`, a member's busiest second went from 74 pages to under 16.
At first (`75960355`) that made a report at the end of a long shelf come ten times later, after the three epochs that are promised. So the rests within a shelf now come to half an epoch.

## What failed, and wrong guesses

- **Remembering no failed committee.** `TestOneSoundCommitteeSavesEveryReport` needs a holder to learn.
- **Equal turns.** Liars can give sweeps and passing on work without end. Among 2,500 peers, the probes after a receipt then fell behind (`TestLiarsWhoSayThatEverySumDiffersPutOffNoProbeAfterAReceipt`). Chores now have weights.
- **The 10 kB/s of retries after that cut may hardly have been retries.** A calm `siege` among 147 has as much: the liars send three quarters of their forgeries as Retries or Copies, and those are counted before a ban drops them.

**Passing on has left the loop again.** While liars kept every other chore busy, a member passed on about 20 reports a second at `3e1ec96b`, where it could pass 112. If their holder is gone, nothing else brings those saved reports home, so that made a loss likelier. It has its own rate back (`TestAFloodOfStraysLeavesAHolderItsShareOfTheFullRate`).
That test also showed that since `22b2f93f` a holder among three louder liars had 785 of 3,478 reports passed on, where turns had given it a quarter. Strays now rank by how many of their holder's have gone before, and all its 1,000 go.

**Outside the budget** is the answer to a Missing, since a saved report's safety rests on its speed. Honest members send one only for a probe, and liars' are bounded by their queue.
