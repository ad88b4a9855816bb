# Running a network on one machine, and cutting it from outside

We needed up to 1,000 node processes on one machine, several labs at once, partitions that a node
cannot tell from lost packets, and nothing left behind when a lab is killed. `docs/lab.md` says how
the result is used. We measured the figures here on a 32-core machine that was busy with other work,
one run each, with the first version of the protocol.

## An address for each node

With every node on 127.0.0.1, a packet's source says nothing of who sent it, so a filter cannot tell
one link from another. Network namespaces would solve that, but need privilege even for a run without
partitions. Linux already routes all of 127.0.0.0/8 to loopback, so each lab takes a /16 and each node
one address, from which it also dials. A lab holds its /16 by listening on one port in it: the kernel
ends that lease with the process.

`tallylab up` had every link up and no node stale after 1.8 s with 48 nodes, 2.4 s with 200 and
14.8 s with 1,000, and stopped the 1,000 in 1.7 s. A trace starts on an epoch boundary, so the lab
backdates genesis to put one just after the nodes should be ready.

## Partitions

| option | needs | what a node sees | cost with no partition |
|---|---|---|---|
| nftables | root | real loss: no ACKs, no handshake | none: the table exists only during a cut |
| a relay in the lab | nothing | silence, but its bytes are acknowledged | a copy of all traffic, and two descriptors a link |
| a switch inside the node | code that injects faults in `tallyfold` | whatever we thought to imitate | none |

We use the first where we can, and the second otherwise, up to 128 nodes. The third would test our
imitation. We played one `partition` trace (24 nodes, no liars, 12 s epochs) both ways: neither broke
a promise, and `stale_share` was 0.037 under nftables and 0.035 behind the relay.

A table that outlived a killed lab would cut the next lab to draw its addresses. So the table has the
`owner` flag, and belongs to an `nft` process that reads from the lab through a pipe. We sent SIGKILL
to a lab during a partition: half a second later the table was gone and every node had ended.

## Costs

A node's own counters would be the node's own word, and a paused node gives none. CPU time and memory
come from `/proc`, and received bytes from the kernel's count for each TCP socket. The price is that
a link's last bytes, between a sample and its end, are missed. Bytes are not counted for a network
across machines, where the nodes of a machine share an address.
