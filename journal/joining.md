# Joining, and voting on parameters

## What the wait was made of

The aim was to join in a minute. With epochs of five minutes a volunteer could wait 100, and its node answered nothing until the last five.

| part | minutes | what we did |
|---|--:|---|
| the last version has yet to begin | 0 to 20 | Kept. Each version shuffles all committees, and peers serve two for five epochs. A version in every epoch would mean six at once, and six times the links |
| the gap after it | 0 to 60 | **Dropped for applicants** |
| the vote | 1 | Kept |
| notice, for the version to spread and its links to open | 15 to 20 | Kept. Four minutes could be had, from the margin for spreading |

We did not drop the gap for all changes: any lying member could then have a version every 20 minutes, by moving back and forth. Invitations are counted.
We also thought of allowing a burst of versions and then the old rate, but a busy network would have had the old wait.

The price is that a network where somebody always waits makes 72 versions a day, not 18, and its peers nearly always have two versions' links. It can set `join_gap`.

## Following meanwhile

What a postmaster wants first is answers, and those need no seat. So a node whose key is not on the roster runs as a follower, and starts again as a member an epoch before it counts.
Swapping the machine under a running API would have saved a gap of a second or two, but the list, the ports and the links all hold on to it. A dropped peer's return already started again in the same way.

In that last epoch a newcomer used to refuse sightings, and so the milter, which reports and looks up in one call, would have had five minutes of errors. It now discards them, as a follower does.

## Measured

Four authorities and five peers on loopback, with the default settings and epochs of five minutes. The second volunteer began just as the first was admitted, which is the worst case.
Each was sent a sighting ten times a second. This is one run.

| from the command until | the first | the second |
|---|--:|--:|
| it answers lookups | 3.1 s | 2.4 s |
| it is admitted | 53 s | 19.5 minutes |
| its mail counts | 19.5 minutes | 38.6 minutes |
| without an answer, when it became a member | 1.3 s | 1.3 s |

So "join in a minute" is true of answers, and usually of admission. It is not true of counting.

Running `doctor` on the first showed a fault that no test had: it took the follower at the node's address for a stranger, and said that the port was taken.

## Parameters

Schemes, the quorum and the thresholds are voted on like an authority. Other sizes hold for one version only, [on purpose](seed.md#sizes), which is no use when the next may come in 20 minutes.
Carrying them over would bring back the choice made for 5 peers that outlives them. So the vote stands instead: it is in every ballot until its operator withdraws it, and is passed over in a version that it does not suit.

Offline drafts had still set the quorum to a bare majority when authorities changed, which with five lets one liar fork the roster. They now use the services' rule.
