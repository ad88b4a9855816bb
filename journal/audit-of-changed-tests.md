# An audit of the tests that changed between 32c8f12 and 546f15f5

## The problem

A design review found that `wantListed`, which judges promise 1 for 101 tests, read certificates that no client is answered by. [The list of ported tests](ported-tests.md) had passed that change as strict.
So a model that had written none of the tests read every other change again, against that list.

## What was read

A program compared each top-level declaration of the tests, the lab and the checkers at the two commits, so that moved code did not show as new.

| | read |
|---|--:|
| tests of 32c8f12 that changed | 140 |
| tests of 32c8f12 that were removed or renamed | 5 |
| their helpers, and the lab's and the simulator's code, that changed or went | 117 |
| tests that were added in between, and later changed | 83 |
| such tests that were removed or renamed | 8 |
| such helpers that changed or went | 17 |
| other files that changed: the Python checkers, transcripts, planted bugs and CI's jobs | 24 |

A test that was added in between was compared as it first stood and as it last did. Tests that were added and never changed were not read.
`wantListed`, `TestNetworkOutlivesItsFounders` and `TestAFullMachineStaysCurrent` were already known to be weaker, and are left out here.

## What was weaker, and is restored

| | the list said | now |
|---|---|---|
| **`wantListed`'s fault, in 35 more places.** They had a deadline of promise 1, or another long enough for the lease, and yet read certificates. Eighteen used the helper `count` | as strict | They read what is shown, with the same deadlines |
| Nine checks time a jury, in less than a lease. Nothing then looked whether the listing was ever shown | "left to `lease_test.go`", which has no liars or floods | They still time the certificate. Each then wants the listing shown within one lease, under the same attack. One does so in a test of its own, since its scene goes on |
| `TestAPeerThatCatchesUpByHashKeepsWhatItShowed…` counted held entries, and passed though the peer showed none of its 600 | nothing | It must show all in the end |
| `TestAClearingOutlastsAnAuthority…` wanted a proof of exactly three pleas, and then of two or more | nothing | It wants exactly two, the quorum under which they were asked |
| `TestDropsGoOnAfterTheOperatorsHaveDroppedTheRestOfAnExodus` was replaced by a test of the opposite case. The operators' word had become a command, and nothing wanted drops to go on after it | nothing | It is back, with that command |

All of them pass, so these hid no bug. Only `wantListed` did.

## What is weaker, and stays so

- **Checks that must strike before a lease ends.** They set a fault up by a certificate, or time one ballot. With what a client sees, 20 of their tests fail on their own deadlines, which leave no time for a lease. The helpers `lists` and `lookup` of `core/peer`, `core/feed` and `follower` stay too: their scenes give a peer updates and no heads.
- **A content filter's way back with `no_milters` alone.** Put back, the case fails: the message has no header at all, and so no forged one. The guide has since told operators to leave that option out, and the changelog has the step.
- **A Pyzor or DNS hit whose sighting finds no room** is refused, where it was given. The old case demanded a loss.
- **The simulator is easier in three ways,** which the list admits: the price of a refusal, the twin of a slice, and the corpus's spacing. Each is nearer to what real nodes do.

The rest are as the list says. No test that passed was given the mark of a known bug.

## What went wrong before

The earlier reading asked whether a test's limits were the same. They were, but what they were limits on had changed. And its last row passed "every other test" at once, which is where the three unlisted changes were.
