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

## A committee that has lost most of its disks (J210)

Its items' tallies stayed stale for the window, though every report was back. So did those of every item that had it as a spare. Among 36 real nodes, wiping one committee of three left 396 of 396 tallies stale. The old plane signed again on the twin's word.

The trouble is what the committee may have saved before the wipe. One that is cut off, saves a report of one of its own members, and is then wiped looks just like one that was only wiped.

| option | outcome |
|---|---|
| Take the twin's word always, as the old plane did | Three new scenes give the old plane a low tally that is not stale: a cut of 15 s, a twin that was down, and mates that were down |
| Visit every member, as after a version | Only on paper. It misses the same reports, since their holders are wiped too, and costs n² links |
| Take no receipt during a cut, so that silence hides nothing | Built. It fails `TestWhatTheSmallerSideSavesOutlastsALongCut`, which wants such mail saved |
| Let a founder start with nothing missed | Built. A founder that started late then vouched for what it had never seen (`TestAFounderVouchesForNothingThatItMissed`) |
| A peer states since when it has missed nothing, and 10 s of silence on its path ends that | Built, and sound, but it mends only a committee that is back within 10 s. A model that audited it pointed out that no real disk is replaced so fast |
| **No report is saved until it is outside its signers' committee. A peer then misses nothing while it hears its mates** | Kept. All scenes of J210 pass, but for the end of one, and so does an absence of any length |

A holder now asks the home or twin that it does not sit in. What that saves is also at the holder's mates, who are on the path of every other committee. It asks its own committee, or a spare, only once it has heard most neighbours since the report left.
We first waited 5.4 s for that, until a cut would have been noticed. A report whose home was down then took 9 s to be saved. Looking at who has been heard usually takes under 2 s.
With a third silent it takes longer, and a holder then tried a dead committee twice, so that 1.3% of reports were not saved in time. It now waits, and that is 0.5%.
Among 36 real nodes, a committee that was down for half a minute and then wiped had its tallies back 6 s after its return.

It has three prices. The first two are new: before, such a committee saved its mail, and every wiped committee stayed stale.

- A committee that is cut off by itself saves none of its members' mail until the heal. That mail is confirmed, and is listed as before. Three scenes used such receipts, and now have their holders outside the committee.
- J220: a mate may be silent for 10 s unnoticed. Without that, two scenes fail in which two committees are wiped at once. No shorter time would outlast a restart.
- J221: the witness is a whole path, each with all its mates. So two committees that are both lost mend neither, and an absent member anywhere holds a mending up. In a network of one committee, the survivors of a long absence cannot know what the rest saved.

A member that has lost an earlier version's reports signs no count until it has inherited. That now holds only for items whose home or twin it was, or one wiped committee would silence its members for every item.

**The end of `TestEmptyDisksDoNotVouchForEachOther`** wanted a signed tally after three of seven were down while the other four were wiped. With one report saved in between, every disk is the same, and the old plane then signs too low a count. We replaced that end.

## Spending tallies for right answers

Scoring needs no tally, and a low one is a wrong answer. So we later took each rule that costs only tallies.

| bug | rule | what is now stale |
|---|---|---|
| [J220](bugs/a-brief-cut-hid-a-wiped-report.md) | any end of a mate's link is an absence | a committee that has lost most of its disks, unless another stood by whole |
| [P5](bugs/a-general-reboot-hid-snapshots.md) | a committee of which most have rebooted cannot lift its own doubt | all, after a general power cut, until operators act |
| [U233](bugs/members-that-failed-back-signed-low-counts.md) | mates remind a member of its last loss | all, if most fail back at once |
| [K312, K344](bugs/a-bystanders-word-was-too-easily-taken.md) | a bystander is over a third, and has no slow rows waiting | a wiped committee, during a flood |

**J221 follows from J220.** Two committees that are cut off together can save each other's reports. If they then come back wiped, the rest have seen just what they see of two that were only down. `TestTwoCommitteesThatSaveInACutAndAreWipedHideNoLoss` is that twin of J221's scene, which 546f15f5 passed by taking the twin committee's word always.
To mend both, no report could be called saved before its holder's mates have acknowledged it. That would add up to a beat to every `wait=saved`, and we did not build it.

## Readiness

A member was unready at every version, until its new mates were Level. With a long window that is the whole hand-over, at all members at once. It showed as survivors of an exodus that took 0.8 to over 1 epoch to be ready. A member now stays caught up until it starts again or loses something.
