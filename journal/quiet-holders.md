# A member accounts by holder

Figures are measured in the simulator, unless they say arithmetic.

## The problems

1. Reports and shares were stored with no quota: 29 million at worst, among 1,000 peers (arithmetic).
2. A member's queues were fair to links and seats. At 400,000 peers liars are on every link, so [a flood aimed at one committee](large.md) kept its items unlisted.
3. Of 16,000 campaigns in 2 s among 8 peers, the first protocol listed and saved all. The second listed 14,694, and saved 59%.

## What we chose

A report's signature proves its holder, and liars have only their own names. So a full member refuses only holders who are over their own part, and reports wait to be shared and batched quietest first, as proofs do.
The aimed flood's two items were then listed in 6.9 s.

The burst had three causes:

- **A member's quota for an epoch was less than it could batch.** Eight quotas came to 48,000 of the 80,000 reports, which is the 59%. Quotas are now rates, the same for the maker and the taker, so an honest member cannot pass its own.
  The rate of a very small network now allows for what nodes take in a burst.
- **A retry was batched by every member,** even if nobody had batched the report. It now counts as a retry only if somebody has.
- **All members had the same backlog, and batched the same part of it.** [Taking turns](turns.md) works only while a turn's batches arrive before the next turn.

With the first two mended, 76% were saved, and a large relay among flooders waited 15 s for receipts: worse than before. Then we made a report dearer to each member by its distance from the seat that its ticket names.
All of the burst was listed and saved, and the relay waited 4.6 s at most.

The test of the burst passes narrowly. The lab follows a sample of reports, and only while they count, which ends 10 s after the burst. It once caught two that were still pending, as a fifth of all were.
We raised a very small network's rate from three relays' mail to five. Now 4% are pending then, and nearly all of those are saved within two more seconds. A longer queue made no difference.

On cores a thirtieth as fast, a flood still left only 12% of honest reports saved. They were in the same long batches as the junk, which waited for longer than their authors did.
With batches of their own, and short messages served before long ones, 94 to 96% were.

A batch that is over seven eighths repeats is now logged and passed on as a batch of the rest. Before, one new report carried 127 old ones to every mate.
We first did so from a half. Honest batches overlap that much under overload, and every mate then fetched every member's rest.

## What we did not do

We wanted holders to replace the allowances of mates too. But a member that signs a batch must store all of it, and one that has lost its disk must be able to fetch all that was signed.

| option | why not |
|---|---|
| refuse a batch that has a holder over its part | Liars could put such a report in every honest batch. |
| store only the rest of it | A large relay's saved reports could be lost. |
| have holders keep to their part, so that excess proves a liar | The part must then allow 1,050 a second for each, and the bound only halves. |
| sign batches, and charge the author | A lying author gives each mate different batches, and they can never be level. |

So lying mates can still add 22 million reports (arithmetic). Passing on only batches that a majority has signed would cut that; we have not tried it.

A retry of a batched report is still batched once a turn, where the first protocol did so once in all. To answer it without a batch, a member would have to keep its receipts: up to 200 MB under a flood (arithmetic).
