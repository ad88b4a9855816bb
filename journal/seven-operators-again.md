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
