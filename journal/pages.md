# The status page and the live view

**The problem.** A list can have 50,000 entries, an operator opens the page after the trouble and not
before, and a node that nobody looks at must pay next to nothing, since 1,000 share a machine.

## Who searches

| option | cost for each open page |
|---|---|
| the browser copies the list and follows `/v1/changes` | about 6 MB at the start, and an epoch's entries at each expiry (by arithmetic: some 125 bytes an entry) |
| the node keeps an index by count | memory and work on every node, looked at or not |
| the node scans when asked | 5 ms every 2 s (`BenchmarkTopOf50000`), and 1.5 kB |

We scan. Measured from Chromium, a search of a real node that listed 50,000 items took 10 ms. The scan
holds the list's read lock, so a tick that adds entries can wait that long. A hidden tab asks for nothing.

## Who remembers the load

Sampling in the browser is free, but shows nothing of the time before the page was opened. So the node
keeps running totals, one sample every 5 s for an hour: 40 kB, taken in the tick, with no timer of its own.
Totals, unlike rates, can be differenced over any window. We use 20 s, as receipts come in bursts.

## The token

We first meant the page to be public, ask for the token, and keep it in the tab's storage. Basic
authentication is less code, keeps the token from our scripts, and works for the certificate's download link.

## Liars at the press of a button

`tallyfold` holds no code that lies, so a node cannot be turned. Restarting a third as another program
would show a crash, not a lie. They run as `tallylab liar` from the start instead, and behave until the den
has orders. Measured with 36 nodes on two cores: campaigns were flagged in 0.6 and 0.7 s before the
turn, and in 2.7 and 3.0 s after it. With a quarter cut off as well, 47% were lying or out of reach, beyond
what is promised; that campaign took 4.4 s.

Our first picture filled a liar's mark when its API said "popular", as it does even for an item that it
buries. The liars then looked as if they were helping. Their verdicts are no longer drawn or counted.

## Testing

We hoped to list 50,000 items cheaply with a threshold of 1, which genesis rightly refuses. The test
delivers each to two of three real nodes, and takes about a minute on two cores, nearly all of it in delivering.
Every browser test fails on a script's exception or a breach of the content security policy, and each state
that is pictured must fit 320 pixels. We have tried no browser but Chromium, and no screen reader.
