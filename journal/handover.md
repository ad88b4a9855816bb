# A roster version begins by a handover, and not by the clock

## The problem

A model that had not written the code found that `wantListed`, which checks promise 1 for 101 tests, had come to read entries that no client sees. With the client's view back, three tests listed 51 to 207 s late. All three had a roster version that came late, or during a split.

It traced those, and three open bugs, to one cause. A version took effect by the clock, and no peer could know whether the last one had stopped. So each rule guessed, with a time limit.

| the guess | what it broke |
|---|---|
| After fifteen epochs the old version has surely stopped | T27: a majority behind a cut denied what the rest listed |
| Members that a version drops are surely gone | T27, from the fourth epoch |
| The old juries may be at work for twelve epochs | U12: a jury that was taken over listed for an hour after a reseed |
| They are not at work after that | O2: true certificates stopped verifying, and true updates were void |
| Until then, half of the old members must sign a new head | the three late listings |

## Options

| option | result |
|---|---|
| Let the need for a closing head never lapse | The reviewer's trial. T27's sixteen-epoch test passed, and so did the 111 unmarked ambushes that change rosters. It mends neither the late listings nor O2 and U12 |
| Begin by the closing head alone, as the reviewer proposed | Not built. A closing head takes a sound quorum, so a bare majority would stop flagging at each change. It can be signed only after the change, so every version would begin late, and a cut just before would stop both sides |
| Go on with the old version's bare heads until it is closed | Not built. A liar could hoard the closing head while the old side listed more, and the new side would deny that |
| Agree on the epoch in which a version really began, and date everything by it | Not built. That takes a consensus among the witnesses, and peers need only an upper bound |
| Keep the handover head in the list's log | Not built. It would expire in four epochs. Newcomers who start later, and are most of the new version, would then never learn of it |
| **A handover head, by a majority, signed as soon as the roster comes, and kept beside the rosters** | Taken |

This is how Raft commits a change of members in the old members' log. Since the promise is made in advance, a timely version still begins everywhere at one moment. Seven late versions in a row were handed over in 1.2 s of virtual time, among seven members.

## What each part gained by itself

- **The handover head** closed T27 without a write-off, and two of the three late listings. In the third test it mended the case "two join". Its case "two join in the cut" cannot be mended: the five lack the version, see what they would if a minority were down, and deny.
- **Counting the wait for a closing head from the handover** ends a new version's doubt after three epochs, and not fifteen.
- **Counting the old juries' time from their version's last head** closed U12 and O2, in nodes and in `verify`. No update is void any more.
- **The write-off as a flag** keeps members who only ask to leave from being taken for gone. The keys that it lacks count as signers, and no more. So a routine drop of one member weakens the rule by one vote.
- **Keeping the old bar** for as long as the old version listed is needed only because nothing is void now. Without it, a very late version that shrinks the roster made liars' claims popular.

## What went, and what stays

Void updates, the rule for taking over, the anchor's record in the log, votes that were counted for the written-off, and most of the choice of terms are gone. The product's code has still grown by about 300 lines, for the proof, its file, its messages and the certificate's head.

We had hoped to delete disputes, overdue reports, orphans and `rules.Handover` as well. They are not dead.

- A peer that starts with an old roster can be handed an update by former members, and must take it back when the roster comes. So disputes stay.
- A version can still begin after its first epoch, and a leaver's reports are saved meanwhile. They are dated by the clock, so they are still overdue.
- Orphans, and the twelve epochs in which an old version takes newcomers' claims, belong to the counting plane that serves two versions at once. They go with that.

## What it costs

Write-offs and bars have [changed since](mending-the-handover.md).

- **Y63 lasts longer.** If most old members go down before they have a version, the rest are stale until those return or are written off, which the services do after three days. It was fifteen epochs, and old listings were still flagged meanwhile. That time limit was T27.
- **D37 stays.** If written-off members run behind a cut, each side sees just what it would if the other were gone. A network must recover from that loss, so both must go on. The same holds after eight versions that one side has missed.
- **`verify` is strict only from a version that requires protocol 8.** A true certificate of an earlier release is the very same bytes as U12's forgery. A mark in every new roster would have needed no vote, but would have changed every digest and seed, and made each version unreadable to nodes that have yet to upgrade.

## Wrong guesses

- We expected a version that had not begun to go on certifying. Jurors do nothing without heads, so it does not, and one test lost its premise.
- A witness whose version had left the chain knew of no successor, and went on signing its heads. Seven members were then never current. It now signs nothing.
- A write-off first asked for a majority of the witnesses that it left. Where four of five keys were replaced, the network then waited for the one member that was down.
