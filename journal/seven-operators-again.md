# Seven operators try again

## The problem

At 958722a, seven operators needed twelve commands each to found a network. A campaign whose copies came 3.5 minutes apart was never listed, and a wrong listing could not be withdrawn.

## The trial

It was repeated once, from the guide, by a developer who had read the window's code and no command's. Each of seven sites ran a node, an authority, a milter and Postfix, all on one machine's loopback.
Ports and folders were the rehearsal's. The network's settings were the defaults, so epochs lasted five minutes. Mail came by SMTP, and marks were read in Postfix's queue.

| step | result |
|---|---|
| founding | `keygen`, `init` or `roster show`, `authority run`, `join`. `init` chose a week, and said so. All were current 54 s after starting. Connecting mail takes the nine lines of the Postfix page besides |
| a slow campaign | Four relays got it 4.5 minutes apart, in epochs 1 to 4. The third got it twice, and the second was killed and lost its `data/` on the way. It was listed within a second of the fourth copy, with a count of 4, and the next copies were marked |
| clearing a newsletter | Two members' requests changed nothing. Within 2 s of the third, all seven said `cleared`, and the export had dropped it. `explain` and `verify` named the three. `--undo` brought the mark back, and five authorities cleared it again |
| spam reports | Four gave `spam` at a fifth relay |
| `watch` | named the queue id and Message-ID of a copy from 13 minutes before the listing |
| bad input | A missing file, no node, `--for 90d`, a window of nine days and one that does not fit each got an error that said what was wrong |

## What misled

| | mended |
|---|---|
| The guide said to wait a minute at most. The authorities took 47 s to sign, and one of their rounds lasts 75 | It says so, and waits five |
| `vote window 2d` was shown as `set size window=172800` | `set window 2d` |
| `init` told seven founders of "committees of 6" | "6 or more" |
| A parcel scam that four had reported was only `suspect`, since it looks like one person's notice | The page on spam reports names such mail. The rule stands, so that scam cannot be refused |

Left as they are: `clear` can show a count that lacks requests of the last moment; `--for` takes no days, though `--window` does; and `watch` prints eleven lines for one cleared message.

## Not tried

Liars, followers, the package, Rspamd, and any gap of hours or days. The suites for mail and operations cover all but the last. A week has only been [simulated](counting-window.md).

The mail and browser suites passed once `init` chose a window, but that showed nothing: the lab makes their networks, with none.
They were then run once with an hour, and all passed but six mail tests. They send copies until one is only `remembered`, and within a window each copy has the message listed again. The corpus through Postfix and the long outage were not run with one.

## A third trial, from the package

A model that had read the manual and none of the product's code repeated it at ac5d3c45, with epochs of 20 s. Nine sites each had their own network namespace, `/etc`, `/usr` and `/var`, and installed the package. So ports, paths and the Postfix lines were the manual's.
No systemd ran: the units' commands were given by hand, as their users.

| step | result |
|---|---|
| founding | Four commands each, and current 10 s after starting |
| a slow campaign | Four copies, each 12 epochs after the last, across two roster changes. Listed within a second of the fourth. `watch` named the first, and a fifth was `remembered` |
| a newsletter | Three members cleared it, for a follower and the export too. `--undo` brought the mark back |
| `explain`, `verify` | held for a listing, a clearing, a head, and a listing of 21 epochs before |
| spam reports, metrics | Five reports gave `spam`. Every metric of the monitoring page was there |
| a joiner; a follower; a founder's folders moved to the service | worked as written |
| `leave`, `move`, `rekey` | worked, in one roster version, with `gap` cut to 10 s. The moved node was restarted three minutes late, and was current |
| 142 variants of messages, a card and certificates | Those that change only how a file is saved gave the same result. The rest changed the text, or were refused |

| fault | mended |
|---|---|
| `clear` took any file, and published 212 keys of a program | It refuses what is not mail |
| `explain FILE` answered with a URL and 404 | It says how to ask |
| Only `--window` took days | Every duration does |
| "The list has gaps" also meant a pause, missing clearings or a missed roster | Each has its own words |
| The manual did not name the folder `authority`, `--metrics`, or the warning of a node that has been moved | It does |

Left: a joiner's `status` calls it a follower until its version begins, and leaves the time to `doctor`. A follower refuses a spam report with "send it again later".

### Each interface, timed

These are the least and the median, in ms, from Python, on two cores of a machine with a load near 100. Believe only their order.

| | small | large |
|---|--:|--:|
| HTTP lookups: 1; 10,000 | 0.17, 0.29 | 108, 154 |
| observations, to disk: 1; 1,000 | 0.47, 0.84 | 35, 193 |
| the scan port: 1 kB; 7 MB | 4.9, 12 | 28, 39 |
| the milter, the same | 3.9, 7.9 | 36, 67 |
| DNS: 1; 1,000 in turn | 0.03, 0.07 | 31, 37 |
| Pyzor's `info`, the same | 0.03, 0.03 | 31, 50 |
| `check`: 1; 10,000 | 11, 17 | 210, 215 |
| `fingerprint`: 1 kB; 7 MB | 13, 18 | 31, 59 |

The worst gap is a small message, which takes 0.3 ms to read. Its hints take some hundred lookups, and each reads and checks a block of past listings.
That block is now searched by halves; the scan was an eighth of the judge's profile. In four noisy pairs, `BenchmarkJudge` went from 1.47, 2.24, 2.81 and 2.10 ms to 1.35, 1.99, 1.69 and 2.16.
Most of the gap stays. A filter in memory should end the reads, at some 25 MB for the fullest week. It was not built.
