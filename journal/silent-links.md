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
