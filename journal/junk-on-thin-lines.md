# Junk on thin lines

## The problem

Under a flood, peers with lines of 2 Mbit/s said `stale` for too long while faster peers listed junk: 5.9 s in `sim.TestTheSeedWithAFloodOnThinLines`, and 11.7 s in `TestThinLinesStayCurrentWhileFastPeersListAFlood`. Five are allowed.

**We guessed that proofs and their names were the cause,** as [the entry on junk](junk.md) had said. A timeline of each thin peer's bytes by kind showed pages and wanted reports instead, at ten times the proofs.
A server held its backlog back only if its own lines were full. A fast one therefore filled a thin follower's line with the flood's rows, until echoes took 750 ms. An update of 18 kB then had one link's part of that line, and had to be announced and fetched through the same queue.

## What each change gained

Each figure is one run in the simulator. It is the longest total for which a peer on a thin line had gaps in its list while junk flowed.

| | the short scene | the seed |
|---|--:|---|
| before | 11.7 s | 5.9 s |
| only: a pressed juror that ballots outrun is a [reserve](../docs/protocol-listing.md#fairness), and a loud name is told to three mates and not nine | 14.4 s | 4.0 s, in a run that we ended early |
| only: a backlog yields on any link whose echoes show a queue, and wanted reports keep to a link's room | 0 | not run |
| both | 0 | 1.5 s, but a real item was never listed |
| and new reports go before wanted ones | not run | 0 |
| **as chosen: the rules for links hold only in a flood** | 1.6 s | 1.1 s |

The reserve did not mend the short scene, but it took the names that a thin peer is sent from 50 kB/s to 20, and the scenes pass with less on the line.
The lost item was a second fault. A thin holder's mates wanted more junk of it than its line could carry, wanted reports went first, and its own report did not leave for 40 s.

## What failed

| tried | outcome |
|---|---|
| Yielding on every link with a queue, flood or not | Where all lines are full, no echo was ever slow enough to show that. Peers were not pressed, and so put off no recounts. `TestFullLinesKeepPromiseOneThroughARestart` failed once, and saved 0.90 to 0.93 of its reports, where it had saved all |
| Yielding only while most links have no queue | The short scene had 2.5 s. We think that uneven delays made most links look queued |
| Wanted reports go last and keep to the room, flood or not | Seals wait for those. In `TestFullLinesGoOnListingWhileLiarsMisstateThePace` the saved share fell from 0.97 to 0.89, and a listing took 10.5 s |

## What is left

- **The margin varies.** Another commit with the same rules for floods gave the seed 3.5 s, and in the chosen one a peer with a thirtieth of a core had gaps for 3.7 s during the audit. In the first the line had room, and we did not trace the wait.
- While liars give no votes, slow jurors are needed for a majority, and so still fetch and verify junk as fast as they can.
- A flood that stays within its budget does not count as one here.
- A thin follower gets each wanted report several times, since it asks another link when one is slow. In the short scene that was up to four fifths of those bytes.
