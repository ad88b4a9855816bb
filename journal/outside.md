# What broke from outside, and why the lab missed it

At `bc6911a` the network had passed over 10,000 simulations and 24 runs on real processes. Models that had not
written it then tried it by hand, with their own faults and their own liars, and found thirteen things.

| | what was seen | why the lab missed it |
|---|---|---|
| F1 | a roster that spread late halted every node | a trace has one roster, and the test of roster changes had no cut |
| F2 | after a power cut, all nodes denied a listed item | only a denial by the *same process* was a violation, and under load something else always caused a sync |
| F3 | a majority signed a count of 0 for three saved reports | counts were bounded only from above, and the audit always spared a signer |
| F4 | pausing one committee stopped everyone for an epoch | faults fell on random peers, never on a role |
| F5 | three founders quitting ended the network | every network was founded at its full size |
| F6 | a grown network kept its founding sizes | the same |
| F7 | two members signed counts below their own receipts | disks were damaged only between two processes |
| F8 | four lying mates froze a node for 14 minutes | short epochs shrank the caps that liars had to fill, computing took no simulated time, and an item whose holder hung was in no figure |
| F9 | liars who mailed themselves buried 431 of 626 campaigns, and the checker passed it | our floods of stamps were forgeries, which die at the first check; and mail that nodes refused was owed nothing |
| F10 | a stranger with no key kept a restarted node from its links | every attacker was on the roster |
| F11 | mates filled a link, so that proofs were dropped | it takes the sizes of 400,000 peers, where our liars did not try it |
| F12 | a false count was certified in 14 of 20 draws | the published odds assumed that each spot check was a fresh secret, and our liars never learnt from a vote |
| F13 | offers of things that do not exist took a fifth of a core | such offers were tested for delay, not for cost |

The causes are three:

- **The lab had the node's author.** Its liars made the attacks that the node had been built against.
- **The checker excused what the node found hard:** refused mail, a hung holder, a restart, time spent stale.
  Each excuse was reasonable alone. Together they let a network pass while doing little.
- **We tested a network at work, not through its life.** Nothing was idle, grew, or lost its founders.

The tests of F1 to F6 are in [`e2e/outside`](../e2e/outside), and use only the HTTP API and the commands. That of F7 is
[`rot_test.go`](../internal/lab/sim/rot_test.go). Each was run against the node of `bc6911a`, and failed as below.
F4, F5, F6, F9 and F11 come from the protocol's design. Their tests are marked as expected to fail.

| test | at `bc6911a` |
|---|---|
| F1 `TestARosterThatSpreadsLate` | a saved report is `pending` again, whether the heal comes in the roster's first epoch or two later |
| F2 `TestListingsSurviveAPowerCut` | 24 of 24 peers deny the item |
| F3 `TestMembersThatLackSavedReportsSignNoCount` | a wiped member signs 0, and a member that lacks the reports is `ready` |
| F4 `TestNoCommitteeCanStopTheRest` | the epoch does not begin for the other 24 of 36 |
| F5 `TestMostFoundersQuit` | the other 12 go stale, and no roster without the three can be drafted |
| F6 `TestSizesGrowWithTheRoster` | grown from 5 to 15: threshold 10, committee 5, jury 5. Founded with 15: 4, 15 and 15 |
| F7 `TestNoCountIsBelowItsSignersReceipts` | a count of 2 against 3 receipts, in 2 of 9 runs |

## F1: the past keeps its roster

A late roster made each peer drop the epochs that it named, which were all that the peer had. The peer then took an old beacon,
the log refused a record for a dropped epoch, and that was taken for a dead disk. The last two steps now cannot happen: a
dropped epoch is refused before it reaches the log. For the first we weighed three rules, and built only the last.

- *Refuse a late roster.* A peer cannot tell by itself whether the roster is late or it was away. And the version is spent, since
  an authority signs each only once.
- *Have keepers sign the version into the beacon.* That changes every certificate, for a beacon that we mean to remove.
- *Start it late.* An epoch keeps the version that it began under, and a peer that expected another follows most of its
  neighbours. `3af02e5:docs/roster.md` has the rule.

The price: `tallyfold verify` cannot know of the delay, and refuses certificates from those epochs.
A node also no longer accepts a roster before it is on disk.

## F2: clients see only what is synced

An edition's entries now join the list after the sync. So a listing comes one sync later, and a peer whose disk has failed goes stale.
Provers and editors also see the entries that are waiting, or they would do their work twice. We first gave them a whole list of
their own, and a node of 400,000 peers went over its budget of memory, at 114 MiB against 97.
A report is likewise called `saved` only once its receipts are synced.
Under `siege` on 48 real processes, in one run each, time to flag went from 0.85 to 0.99 s at the median, and from 1.53 to 1.65 s at p99.

## F3: waiting proves nothing

A member stopped catching up after 2 s without progress, so that a liar could not hold it up. That is harmless for receipts, which speak
of one bundle, and for reports, which prove themselves. But a count also says that there is nothing more. It now takes an
overlap of quorums: the member must have all the bundles of half of its committee, counting only members that have not lost their disks.
In the test five of twelve qualify, so nobody signs. `/v1/ready` waits for the same.

A member that has not caught up still hands over the reports that it has, unsigned. Were it silent, a committee whose majority lies could hide them.

The price: a new network looks like one that has lost every disk. Until all of a committee's members have been up, they sign no count for
their first epoch or the one that inherits from it, and are not `ready` while those are kept. A disk restored from a backup cannot be told
from a whole one, and counts as a liar's.

## F7: a forgotten report came back

Changing 40 bytes at a time, in the logs of 8 running peers of 24, showed it in two seeds of three. With 4 bytes, or 10 at every peer, it did not show.
We guessed at the wait of F3, but the same two seeds failed after that fix. A trace of one member gave the cause.

The member read three reports of an item, and found one damaged. It marked all of that bundle's reports void, and fetched the bundle again. But one of
them had just been read whole, and checking its signature marked it good again. So the index went on pointing to the old copy. When that was damaged
too, it belonged to no bundle, and was dropped without a fetch.

The index is no longer mended. Any damage has it made anew from the log, and the member signs no count until every lost bundle is back.
We cannot know that the one case seen from outside had this cause; the old wait could also end before a damaged bundle had come again.
