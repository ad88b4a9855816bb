# Attacking the mail side

One of us who had written none of it read the `dkim` scheme, the milter, the ports and the API as an attacker would. Until then no
trace could deliver signed mail, so that scheme had never met the simulator's faults or the checker.

## Signed mail in traces

A `dkim` fingerprint follows from a key and a body, so a trace cannot choose one. Its hex now names the body. We sign with Ed25519 and pad
to OpenDKIM's length: RSA would cost the lab a millisecond or so for each delivery. A second try brings the same copy, or a liar that
refused its mail would collect several. The checker counts copies: a borrower may be among a tally's holders, but never in its count.

## What we found

| | how we knew | now |
|---|---|---|
| **One copy under many names.** Such an item looks widely held and has no proof. A member's turn was bounded by what it sent, so it checked every such report in one turn, and so did each of its mates. | Read, then staged: 3,300 reports cost 39,771 checks. | A member chooses first and checks what it chose. The test allows a quarter of a check for each report. A turn reads 8 MiB. |
| **A fast clock.** A holder dates claims and copies itself. One that was three epochs ahead accepted a message, was put right, and the message was never listed. | The soak, at seed 2,000,000,040 and commit `16af890`. Stamps are dated by their source, so no earlier seed could show it. | It takes them again when its clock is set back. |
| **One-time codes.** Fingerprints keep numbers, so that codes stay apart, and `bh=` is of the whole body. A liar that has a code sent to its victim knows all but six digits of that mail. | Read; a test showed the milter reporting such mail. | The milter looks it up and does not report it. This goes by words, and misses some (`3af02e5:docs/security.md`). |
| **Recipients times addresses.** Each of 1,000 recipients was compared with each address in `To`, for each signature. | A signed mail of 870 kB took 15 s, on a busy machine. | A set: 0.6 s. |
| **Another site's page** could not post, but could embed `/v1/reports/…`, whose status says whether the relay has had a message, or `/tally`, which asks a committee. | Read; a test showed them served. We did not try it in a browser. | Refused, unless a link was followed. |

For the first we tried two things on paper. Charging a turn for all that it reads would let liars starve real items, by borrowing their copies.
Checking nothing until there are T different copies is undone by signing T. Choosing among unchecked reports has its own trap: a holder can have two,
and so stand for two honest copies in a proof that has room for it once. So the choice takes each holder once, as well as each copy.

## What we did not cure

The flood (`3af02e5:docs/security.md`). We expected signatures to be its cost. In a profile of one member they were under a tenth; the rest was
spread over receiving, copying, logging and collecting garbage. So only taking fewer bytes would help.

| Option | Why not |
|---|---|
| Charge a lane's quota in bytes | It must still have room for the largest relay's 2,048-bit excerpts, so by arithmetic the worst case falls by under three times, and this flood not at all. We [did it later](full-jury.md#quotas). |
| A share for each holder over the whole committee | It would have to count mates' bundles, which are unchecked. A lying mate could spend an honest holder's share, and bury its mail. |
| A lower limit on a relay's signed mail | It would work, and break the promise to large relays. That is for a network's founders to choose, and genesis has no such setting. |

A clock that is an epoch *slow* shortens the holding of what it dates, and we left that.

## What held

We found no way to list another domain's mail with fewer than T signed copies, to lower a count with borrowed ones, to have an honest peer
convicted, or to put script in the page. That is by reading, and by the lab's `frame`, `bury` and `deflate`. A message with over 100 forged headers is refused with a 550, which
tells its sender; with the guide's `header_checks`, Postfix delivers one that has 2,000.

| run, with `dkim` | commit | result |
|---|---|---|
| `hostile`, 24 real processes | `16af890` | no violation; flag p99 11.9 s |
| `frame` at 48 peers and `siege` at 24, simulated, with 2 and 4 deliveries a second | `16af890` | no violation |
| the soak, 204 seeds from 2,000,000,001 | `16af890` | **2 failed**, both by a fast clock; each passes there with only that mended |
| the same seeds | `c9b4981` | none failed |
| 54 seeds with sparse links, from 2,500,000,001 | the one that mended the clock | none failed |

## A slow clock, afterwards

The last check then broke promise 1 in 3 of 400 `dkim` seeds, all with one cause: a holder whose clock was an epoch or two slow accepted a copy, and dated it so that it expired
early. Refusing such mail would have been simpler, but a relay with a wrong clock would then count nothing. No beacon is made early, so the newest gives a floor for the time, and
the holder now dates by that when its clock is behind it. Claims had the same hole.

## A jury that is full

`hostile` with `dkim` broke promise 1 at 200 nodes, on machines with CPU to spare. Our first guess was the largest relay's backlog of retries. We played the same trace
on one machine with each step logged (63 items and 89 counts late), and it was not that: in the one lost item that we could follow, the relay's report reached the committee in 2 s, and members
then proved the item for a minute. No honest editor proposed it.

A signed copy is about 15 times a stamp's size. Every proposal that we read was full, at 512 KiB and some 80 entries, with 300 more waiting. Unstamped proofs go by the load of their
holders, to keep liars' own floods last; so an item that needs the largest relay goes behind them all, and under a steady backlog never goes. Nor do nodes push back, since only stamped items
may count as overdue, or liars could shut every gate.

By arithmetic it needed no liars at 1,000 peers: at the full rate the proofs would have been 2.6 MB/s, and a jury takes 2 at most. [What we did about it](full-jury.md) showed that this was half of the cause.
