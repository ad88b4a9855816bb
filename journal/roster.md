# The roster, and changing it under load

## Holding 400,000 members

Every peer holds the whole roster. We keep the members as the bytes that were signed, with an array of
ids, one of offsets, and an open-addressed table by key. For 400,000 members with IPv4 addresses we
measured 21 MB encoded, 26.4 MiB in six allocations, and 85 to 148 ms to decode and hash
(`go test ./internal/network/roster -bench .`).

At first each version was sent and kept whole, so one over 2 MiB could not travel, and two took half
of a node's memory. Now a version travels as its difference: with 4,000 members leaving and 4,000
joining we measured 264 kB against 21.6 MB. We could have sent the whole in pieces, but every link
would carry it to a peer that has 99% of it. The difference names the digest that was signed, so that
junk costs a signature check and not a rebuild. The rebuilt version points into its predecessor's
bytes, and costs 8 bytes a member (3.2 MB, by arithmetic). Versions are still never dropped, and are
whole on disk.

Two real nodes with such a roster (`go test ./e2e -run Largest -v`) answered 0.5 and 0.6 s after
they were started, with 106 neighbours and 52 MiB resident each. They had no epoch,
and so no list: the other 399,998 were down. One leaver moves nearly everyone's seat, so while two versions are in use a node has 191 neighbours.

That test once saw 98 MiB, against a budget of 96, where we had measured 72. A node gathered the whole
encoding to write a new version to disk, and whether a poll saw those 21 MB depended on the collector.
Reading and serving a version made such copies too. Now the encoding is only ever streamed: `roster.Read`
keeps just the records that the version before lacks, and a layout's shuffle needs half the scratch space.
We did not map the file: mapped pages are resident too, and a failing disk would then crash the node.
The test now also reads the kernel's high-water mark, which no poll can miss:

| peak resident, MiB | three runs | with the collector off |
|---|---|---|
| taking version 2 whole, through the API | 65 to 67 | 79 |
| rebuilding it from the difference, and serving it | 65 to 66 | 78 |
| starting with both on disk | 61 | 67 |

Genesis names the first roster's digest, and signatures cover the network's id, which is a hash of
genesis. The circle is broken by leaving the id out of the digest: only the signatures bring it in.

## What the test on real processes found

`e2e/rosterchange` has two peers join, and one each leave, move and change keys, and then replaces the
keepers by a ceremony, all with the real commands. Meanwhile it delivers ten messages a second, checks
each one's tally, receipts and listing in every epoch that holds it, and watches every peer's epoch.

- **A newcomer answered 503 as its first epoch began.** It had links an epoch early, but judged
  whether it was in touch by the neighbours of a roster that it was not on. It now takes its seat early.
- **At 100 peers, one tally lacked two of its five reports** half an epoch after the epoch's end,
  soon after a peer was killed. Both were saved later. We did not prove the cause, but a report whose
  lane had died waited almost 6 s for its timeout. It is now sent again as soon as the link goes down.
- **A peer that is down through a change could be locked out**, as we saw from reading, not from the
  test. All committees are shuffled, so at 1,000 peers it keeps about 4 of its 66 neighbours, and at
  400,000 usually none. Keeping the old links open would double them. Instead old neighbours stop
  dialling each other, but still accept a call, and the caller gets the new version.
- **A peer that had left went on accepting observations** that it would never report. It refuses them.

The test was wrong twice. It first wanted every report `saved` 3 s after its epoch's end, which nothing
promises and which is about the usual delay; it now wants that before the holder stops sending, and
checks who signed. And it could ask the leaver for a listing just after it had left.

**A rare failure of that test.** Once, a report that was sent as a peer was killed was still not in its tally an epoch later; thirteen more runs did not show it again. A holder sent again at once only if its lane's *first* hop had died. One that had
learnt a lane through a mate did not notice the far end dying, and waited out a timeout longer than the test's 6 s epoch. We could reproduce that, though not show that it was this run's cause. Where all peers are neighbours, a holder now watches both.
