# Clearing: one signed list for each signer

**Problem.** Seven operators who tried the release could not withdraw a wrong listing. `allow.txt` spared one relay, and the rest marked the message for a week.
A request has to reach every node in seconds, last for weeks, and survive liars, wipes and daily rosters. The core keeps nothing for over five epochs, and must shrink.

## Options

Only the last was built. The others' costs are arithmetic.

| option | why not |
|---|---|
| A motion of the authorities, carried in the roster | 15 to 80 minutes; each clearing reshuffles all committees; members have no say |
| A third scheme, counted by committees and certified by a jury | Requests that come days apart never meet. A certificate cannot be undone, and cannot be checked once its roster is eight versions old. All of it is in the core |
| A collector adds up BLS votes into a certificate | Small at any size, but it has the same two faults, and needs an honest collector that is up |
| Flood each request, with a tombstone to undo it | Needs rules for eviction and for a tombstone's life, and sets to compare. A change of key signs each again |
| **Flood one list for each signer, and keep its latest edition** | A change sends the whole list: up to 32 KiB, where the request has 200 bytes |

With one list, undoing, replays, quotas and a change of key are all one rule, and neighbours compare only editions. Nothing is certified, so nothing has to be revoked.
The price is that a clearing is counted anew under each roster. One with no request to spare ends if the network grows by three, or an asker leaves.
Counting under the roster of its time would mend that only for the eight versions that a newcomer can check.

Among 400,000, a third are 133,333 lists. So each version draws 1,024 members, in 0.3 ms, of whom 434 must ask. Liars reach that with odds of 9.4 in 10¹⁰.
A fixed sample would keep a marginal clearing from flickering, but ids are given in order, so liars could join their way into it.

**Keys.** A message is looked up under about 115 keys, nearly all of them subsets of a passage. Clearing those would fill a list with nine messages, and spare spam that shares a passage.
So a cleared copy key silences the whole message, and a request has 5 to 9 keys on average. A member's list held 121 messages of the SpamAssassin corpus, and 78 once they also had keys as spam.
The Pyzor digest is worked out here, by the recipe that Pyzor's source follows. It differs from Pyzor's own for 12 of that corpus's 4,150 wanted messages, and 21 of its 1,896 spams.

## Measured

On three cores of a shared AMD EPYC, with ten messages of the corpus, from the start of the last `tallyfold clear` that is needed until every node says so:

| real nodes | median | worst | the command alone, median |
|---|--:|--:|--:|
| 7 | 0.18 s | 0.31 s | 28 ms |
| 40 | 0.24 s | 0.37 s | 33 ms |

A message of 30 MB took 0.5 s. In virtual time, on the real overlay, where a frame takes a tick (`go test ./internal/clearing -run '^$' -bench Spread -benchtime 1x`), among 1,000:

| a third of the members | one change | 334 at once | a wiped node is level |
|---|--:|--:|--:|
| are honest | 0.35 s | 0.85 s | 0.75 s |
| are silent | 0.5 s | 1.1 s | 2.7 s |
| offer pleas and never give them | 0.5 s | 1.95 s | 1.5 s |

Idle, nothing is sent, and the package's tick takes 34 ns. Seven idle nodes, in turns of 20 s, took 1.55, 1.45 and 1.66% of a core each without clearing, and 1.70, 1.52 and 1.61% with 50 keys cleared: within the noise.
341 full lists of junk take 59 MiB. Nothing was run at 400,000.

## What went wrong

- **A limit on what a link is sent let liars hold up an honest plea.** They fed their editions to one node, whose neighbours spent their allowance on fetching them. Each new edition is now free once for each link.
- **Half of the neighbours were thought enough** to catch up from. Empty disks then vouched for each other: [P66](bugs/empty-disks-vouched-for-each-others-clearings.md).
- **A cleared item's lookup at first left out `remembered`,** so that older programs would stop scoring it. The promise check called that forgetting, and was right: all that an answer says now stays true.
- **Of twelve planted bugs, two passed every test.** With no wait for pleas at all, the test on real processes still passed, since they come before the list is current.
  And nothing noticed if a forger was asked again at once. Each now has a test.
