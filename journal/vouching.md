# When a tally may say that it lacks nothing

## The problem

The old plane guessed from absences and marks whether a member had lost reports. Its tallies could be low, and not stale, in nine known ways. In [streams](streams.md) each member states from which shelf on it lacks nothing, and a tally needs half of each committee to say so.

## Handing a version over

A new member must learn that it has all that the former committees saved.

| option | outcome |
|---|---|
| Always ask the former committees | Kept as the fallback. Alone it decays: replacing disks one at a time made the prototype's tallies stale, with nothing lost |
| Each old member signs the names that it hands to each new committee | Not built. Members' sets differ, so sums will not do, and the lists would be a second kind of bulk data with its own flow control |
| Mates pass on whom they are Level with | A liar at either end can make that up. With a third lying that is 55% of the pairs, which is over half |
| **A new member links to each former one, and follows it until it is Level** | The link shows who speaks, and the cursors are those of any stream. Among up to 65 all are neighbours anyway |

Visits take n² links for a version, so they stop at 4,096 members, as signed lists would. We also tried on paper to keep a gap for each former committee. A committee that liars hold could then make up a gap for everybody, so a member states one epoch, and the asker goes back by item.

## Starts, cuts and reboots

The first rule had only `own`, `past` and `doubt`. It passed 300 random storms, and then failed some twenty of the old fault tests. Each change below answers one of them.

- Disks that are rolled back with no sign at all must not vouch for each other. So every start casts a doubt for four epochs (`away`), unless one mate has stayed.
- Three members that had been down, and a signer that was booted from a snapshot, gave a low tally: the three were over a third, and had no doubt. Only members that have caught up now count for that third.
- We then let a cut cast the same doubt as a start. The survivors of an exodus were not ready for five epochs. A cut now only keeps a member from lifting others' doubts.
- Waiting two epochs after a wipe, for fear of nine liars of sixteen, failed tests that allow 8 s. The path's peers refill the member anyway, so it waits for those, and for open seals to end.
- Founders with copied folders look wiped. They have lost nothing if every mate is there. That keeps H16's case of backups from before a first run.

## A committee that has lost most of its disks

Its items' tallies stay stale for the window (J210), where the old plane signed again on the twin's word. We kept it so.
A committee that is cut off, saves a report of one of its own members, and is then wiped looks just like one that was only wiped. Signing again is what gave J100, J103 and Y120. Listings do not wait for any of this.
