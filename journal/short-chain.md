# Keeping eight versions

## The problem

A simulated day of 400,000 peers left 1.2 GB of rosters on each disk, and 137 MB in memory. By arithmetic a year would leave 420 GB, and a
newcomer would fetch 250 MB of differences and hash 6,570 rosters. Memory was worse than it looked: each version copied every member who had joined since version 1.

## Options

Only the last was built.

| option | why not |
|---|---|
| keep differences on disk | It cures the disk alone |
| put a recent version's digest in the invitation | The giver, who may lie, would choose the newcomer's authorities. And `follow` has no invitation |
| keep whole each version that changed the policy | 63 MB each, for ever |
| hash the members apart from the header, and keep those headers | It changes the list digest, and so every seed, and every seeded test's run |
| **have the authorities sign the header beside the digest** | The same proof, and only the signatures change |

A version was always believed for one reason: the authorities named by the one before had signed it. So only the versions that name other authorities are needed, and only their headers.
What a newcomer no longer checks is that the forgotten versions reused no id and had true seeds. Those guard against a slip by a quorum, which could do worse on purpose, and whoever was there checked them.

Thinking as an attacker found two holes before they were built.

- **Leaving out a change.** If the quorum went from two to three, a draft with two honest signatures would pass for whoever was not shown that. So a signature also covers the policy that it was given under.
- **Sending only the latest version.** A node would take it for the one in force before its time. So a chain has all eight, or begins with the first.

Eight is what peers use around a change when versions come every 20 minutes, with some room. `roster sign` refuses a version that would push out one in use.

## What it broke

- **A new authority** had checked old ballots against old rosters, to learn which invitations were spent. It now takes a record that two of four give alike. Ballots are no longer kept.
- **A dropped peer** found its own address in an old roster. The authorities now tell it.
- **Old certificates** cannot be verified without a copy of their rosters. That is a real loss, and the guide says so.

## Measured

At 400,000 peers with 1% replaced a day: 506 MB of disk; 89 to 168 MB of memory, and 96 in the median; 63 MB and 1.3 s for a newcomer. The peak is when a version makes a fresh copy
of the members, and the seven before still share the old one. We ran five days, which is more than one such round, and not a year.

The first test of memory failed with seven copies in place of two. A roster made from a draft shares nothing, and that is how authorities had been keeping theirs. They now rebuild it from its difference, as peers do.

## What is kept, as the manual had it

| at 400,000 peers, after a day or a year | |
|---|--:|
| disk | 510 MB |
| memory, or a running node's [further disk](../docs/running.md) | 96 MB, rising to 170 MB for some hours in every three days |
| what a newcomer fetches | 63 MB, checked in 1.3 s. `join` asks every authority at once |

These are from `go test ./internal/network/roster -run '^$' -bench Kept`, in which 1% of the peers are replaced each day. At 1,000 peers each is a megabyte or so.

An authority also keeps its records for good. By arithmetic, a year at that size adds 500 MB to its disk and 150 MB to its memory, and `signed/` has two small files for each version.
