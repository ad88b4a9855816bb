# Closing silent links

## The problem

After a cut, TCP waits twice as long before each new try, so it sleeps through the heal. The first protocol
[kept its links through a cut](suspense.md) with a socket option that bounds that wait. The option came with Linux 6.15. On
any other kernel the links were reset instead, and the protocol recovered far more slowly. So there were two behaviours, and most
operators would have had the one that we had tested less.

## The choice

| Option | Why not |
|---|---|
| keep the option where there is one | two behaviours |
| have the kernel end a link whose data goes unacknowledged | another option on each system; and a stopped process's kernel acknowledges for ever |
| dial a second connection after a short silence, and keep the first | a node that stalls for a second would cost each neighbour a handshake |
| **close a link after 3 s without a byte, and dial again** | what was in flight is lost, so the protocol must send it again; a node that stalls for 2 to 3 s loses its links |

An end that has sent nothing for a second sends four bytes. A node reads its sockets before it judges them, so its own pause
never passes for a neighbour's silence. During a cut the lower id of each pair sends one SYN a second, and does no cryptography.

## Measured

    go run ./internal/node/link/linkbench -nodes 20 -links 16 -rate 160 -warmup 3s -cut 6.6s -measure 11s

This cuts half of each node's links in the packet filter, on loopback, with a tick of 100 ms. The time runs from the heal until
a node has had a frame on every link. One run each, on a shared machine:

| length of the cut, s | 0.5 | 1 | 1.6 | 2.2 | 2.8 | 3.3 | 4.1 | 6.6 | 10.3 | 30.8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| median node, s | 0.3 | 0.8 | 1.7 | 1.2 | 0.6 | 0.5 | 0.6 | 0.8 | 1.1 | 0.7 |
| slowest node, s | 0.3 | 0.8 | **2.0** | 1.3 | 0.7 | 0.7 | 0.8 | 1.0 | 1.2 | 0.7 |

A cut that closes the links is over within 1.2 s of its heal. The worst is one of about 1.6 s, which ends inside TCP's
wait while the link is still up. A limit of 2 s would shorten that, but leave a busy node only a second to stall in.

Two cases are slower, by reasoning. If a cut begins during a handshake, that link waits for the higher id's dial, which may take
6 s. And a neighbour with two addresses, one of them dead, is dialled at the live one only half of the time.
We have not measured a heal of 1,000 nodes on one machine, which costs a handshake for each link that was cut.

## Slow is not dead

On full machines the rule above fed itself. In a roster change among 1,000 peers, each closed five links a second as silent, and shook hands ten times a second. There were three causes, all mended in `72785dcc`.

| cause | now |
|---|---|
| A neighbour that stalled for 3 s lost its links | The silence must come with TCP's own failure to get through. A stalled neighbour has 15 s |
| Both ends dialled, since a handshake took longer than the higher id waits | An end sees the other's knock before it begins, or refuses it before TLS |
| The second connection ousted a first that took 500 ms to answer a ping, though the other end was about to close the second | There is no ping. The first has the usual 3 s |

A tick also begins six dials at most, so a machine with long ticks makes fewer. We set no budget for a whole node's handshakes: liars could spend it, and so hold up a heal.

Sixty idle nodes on two cores, of which twenty were stopped for 5 s. Three runs of each, in turn; the figures are for one node.

| | before | after |
|---|--:|--:|
| handshakes at the start, for 59 links | 123, 124, 120 | 70, 65, 69 |
| CPU for the start (ms) | 173, 165, 142 | 177, 162, 160 |
| handshakes for the stop | 38, 39, 40 | 0 |
| CPU in those 10 s (ms) | 108, 98, 101 | 72, 63, 61 |
| until all were current again (s) | 2.2, 2.2, 2.3 | 0.7, 0.5, 0.8 |

Heals are as quick. After cuts of 1.6, 2.8, 3.3, 4.1 and 10.3 s, the slowest node took 1.8, 1.0, 0.8, 0.6 and 1.3 s.
A handshake itself is no cheaper: TLS 1.3 in Go exchanges keys anew even when it resumes.

**Send windows fed the same loop,** which only a cluster showed: as round trips rose, a peer's frames went from 150 a second to 370. A closed window answered each frame with another, and a narrow one asked for an echo with each message.
Two ends that are a second apart now send 4.3 frames a second each, and not 19.8. Such a link still carries only 4 kB in a round trip, and drops the rest.
