# One verdict

**The problem.** Testers found eight bugs of one kind (Z302, C300, C301, C303, C304, C305, Z308, Z312). New mail, a saved message and an earlier copy were each weighed by their own code.
A copy knew only allowed fingerprints. The site's evidence saw a clearing only through the network's lookup, and a clearing gave way only to the network's exact key. `why` searched for reports by itself.

**The decision.** `judge.decide` takes the known senders, the allow list, clearings, and then the higher of the network's and the site's evidence. The milter and the scan port, `why FILE`, and each copy that `sweep`, `watch` and `why QUEUE-ID` ask for all go through it.
The Pyzor and DNS ports and `export` have a digest and no message, so they cannot. They share `onsite.FlagsDigest`, and obey only allowed or cleared fingerprints, as their pages say.

## What a copy must keep

| option | why, or why not |
|---|---|
| `sweep` fetches each message, and asks for a forecast | it loses the envelope, checks signatures again each minute, and does nothing for `watch` |
| keep senders and recipients as they are | exact and simplest, but the node would hold who wrote to whom for all strangers' mail, and not only for scored mail |
| hash whole addresses | no wildcard could match |
| **keep the domain, and hash the name** | chosen. Every entry matches exactly, but for one with a wildcard beside a part of a name |

Such a vague entry leaves the earlier mail of its domain in doubt, so that stays where it is. Each trace has a sum of the vague entries that it was tried against, or one such entry would stop that domain's sweeps for good.
The hash has no salt, so it hides a name only from whoever cannot guess it.

A copy does not keep its two hundred keys that only hint. So allowing a hint's fingerprint spares the copies that were scored by it, and all new mail, but not a copy that came with no score.

## At a stale node

A stale node does not say `cleared`, since the clearing may have been undone. It says `stale`, and lets the site's evidence score nothing that its book covers.
A withdrawal brings mail back while stale, unless the node remembers a listing of it.

## Times

One machine that ran nothing else, the code before and after in turn, seven runs each. These are medians in µs, with the range.

| in the node | before | after |
|---|--:|--:|
| a message with no score, with the site's evidence and its copy | 106 (102 to 139) | 107 (103 to 121) |
| one that the site scores | 144 (129 to 175) | 117 (106 to 143) |
| `POST /v1/mail` with traits, among 100,000 past listings | 381 (356 to 420) | 384 (379 to 590) |

A first version passed the message and its plans by value, and took 490 against 433 for the last of these, in three runs.

Through the real programs (`BenchmarkMessage`, medians of seven runs in ms), a new message took 2.94 before and 2.89 after by the milter, and 1.45 and 1.44 by the scan port. A listed one took 2.42 and 2.47, and 1.17 and 1.15.
An earlier trial of four runs, against an older commit and on a busier host, had the milter a tenth slower. Asking for the recipients' transports was suspected, and made no difference.
