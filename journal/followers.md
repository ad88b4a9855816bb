# Followers

Nobody could try a network's answers without being let in. But an update carries its jury's certificate, so anyone with the roster can check the list.
The question was how to hand it to strangers without letting them harm members.

| option | |
|---|---|
| ask a member's HTTP API | it is private, trusts that one member, and sends each lookup to it |
| a protocol of its own, on a second port | another port to open, and a second way to compare sets of updates |
| the members' own gossip on the link port, as a **guest** | **chosen**. The core does not know that guests exist: the daemon gives each a link id, and lets through only heartbeats and requests |

A follower has twelve hosts, since one honest host is enough and twelve are all liars twice in a million. At first it was to replace only hosts that fail. But then a liar that never
fails inherits the place of each honest host that restarts, so the oldest host goes every 30 s as well. Hosts prove their keys by TLS, or whoever sat on the follower's line could be all twelve.

## One budget

All that guests cost is paid from one bucket of 1 MiB a second. Reading our first version again, we found two ways around it. A guest could ask for a long answer and hang up,
so unsent answers are now paid for. And the rosters' differences were worked out anew for each download, which is much work for few bytes; they are now kept.

Measured on 24 real members listing 100 items a second, on a shared machine, for 30 to 40 s a row. The greedy guests all asked one member for its whole inventory without pause.

| guests of that member | its CPU, of a core | sent to them | its time to list, median and worst | late ticks |
|---|--:|--:|--:|--:|
| one follower, or none | 5.4 to 5.9% | | 0.38 s, 0.54 s | 0 |
| 63 greedy | 12% | 770 kB/s | 0.41 s, 0.55 s | 0 |
| 200 greedy, of which those refused dialled again ten times a second | 33% | 770 kB/s | 0.38 s, 0.60 s | 0 |

So the budget does not cover accepting and refusing connections, which any stranger could already make a member do.

The follower ran from the container image, in a chroot. It was current 2.4 s after the command, listed an item after 1.0 s (at worst 1.2), and used 3% of a core, 30 MiB and 3.5 kB/s.

## What is left

- Strangers with eight addresses can fill a member's places. If they fill all honest members', followers are left with liars, who can withhold listings.
- A roster version of the largest size, 2 MiB, takes a member with 64 followers two minutes to hand out, and they may be stale meanwhile. We have not tried it.
- The rules for gaps and for the first epoch are written twice, for members and followers. Within an hour the members' had changed, and the copy had to follow. They should be one.
