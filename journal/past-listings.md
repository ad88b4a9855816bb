# Past listings under heads

## The problem

A node that had been away asked 199 members for all their notes, and believed what 100 gave. That cost up to 2.4 KB a listing, and four and a half days for a full week.
It could not tell an absent member from a silent liar ([N17](bugs/crash-forgets-listings.md)), liars could stretch it ([D91](bugs/liars-stretch-the-fetch-that-mail-waits-for.md)),
and `explain` had nothing to show after 20 minutes, though a listing scores for a week.

## Options

Only the last was built. The figures of the others are arithmetic.

| option | why not |
|---|---|
| Keep every update and head for a week | 35 bytes an entry and 150 an update: over the budget in a busy network. Whether an entry was only `reported` depends on rosters that a newcomer lacks |
| One summary for each epoch | Entries of an epoch are certified for two more, and expire after three. An outage in between loses up to three epochs of them |
| A head's past joins those of all the heads that it names | A liar can hoard a head until its updates have expired, and then name it. Nobody honest has that summary, and every returning node waits a week for it |
| Carry the past across an outage by votes | It takes a majority that holds the same last summary. If it must, heads can stop for good |
| Carry it by the last head's certificate | A node has only the last eight rosters, and former members can forge it |
| **One parent for each head, and a poll only behind a break** | Chosen. [The rules](../docs/heads.md#past-listings) |

## What it gives and costs

- A note travels once, in about 12 bytes, with about 45 for each update and 120 for each head that adds any. In virtual time a million listings come in under two minutes, where 120,000 took as long from nine members.
- All unlisted mail is `stale` until the walk ends. Before, a shrinking share was, for far longer.
- A head is up to 115 bytes longer, and always names its parent. So a node that catches up needs all heads of four epochs, in an idle network too.
- The summaries take up to 256 MiB beside the notes, whose files are unchanged.
- Notes that no summary has were at first not passed on ([N100](bugs/listings-in-no-summary-are-not-fetched.md)): those from before the upgrade, those of the last seconds before a long outage, and those of a fork that never merged. The poll passed them on if a third of the members had them.
- Behind a break, a key is doubted on one member's word only if it is in that member's first page, of 10 to 224 KiB.

## Wrong guesses

- That an update's summary could be fixed as it arrives. A late roster changes which entries are `reported`, and witnesses would then disagree for good. Its hash is kept with the bars that made it.
- That marking all that the parent covers would do. That is quadratic over a log, so `beyond` goes back from both heads only until they meet.
