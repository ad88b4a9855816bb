# Founders that never start kept others catching up (Y62)

**Found by** a model that tested the core's fixes on real processes, and had not written them.

**How it showed.** Four to eight of 50 founders never started. From one to all of the rest were still not ready after 40 to 100 s, and up to 20 of 20 tallies were stale. Lookups worked. It depended on the seed, and needed no late start.

**Causes.** Founders caught up by the rules for members that come back.

- A keeper wanted half of its committee whole. A founder that finds the network at work is not, since it may be a snapshot from before its first run (W3).
- It wanted a third of its other partners. Among 50 it has three, and all may be absent.
- A member supposed that almost a third of its mates had lost their disks, and so waited five epochs.

**Fix.** A founder that has been connected since the network's first update has missed nothing. It has caught up once it is level with a majority of its committee that know of no loss. A later founder needs the same, and one of those to have caught up. That holds in its first run only, under the first version.

**Cost.** A founder that is such a snapshot can be misled by one lying mate, if the other signers of a report are all away. A liar could already do as much by signing the receipt itself (P16).

**Attacked (J91).** At first a founder whose folder was a copy counted too. A model that tested the fix had three of five save a report, and stop. It restored one from a backup made after `keygen`, and started the other two founders. They signed 0.
So that part was undone. Such a peer now claims to have lost nothing only once it has caught up by the older rules. A snapshot of a whole disk still passes, as it always did: that is just a founding (D46).

**What is left** belongs to [J44](slow-reboots-leave-tallies-stale.md). Founders whose folders are copies look just like restored ones, and still wait for half of their committee. So do any, if all the mates that came in time have restarted or been cut off before a majority was there.

**On real processes,** 26 of 50 started, and 16 followed. Before the fix, 31 were not ready. After it, all were in eight runs of nine. In the other, six were not. That fits a committee with only half of its founders, but their seats were not recorded.

**Tests,** in `internal/lab/ambush`: `TestFoundersThatNeverStartKeepNobodyCatchingUp`, `TestACommitteeOfLateFoundersCatchesUpThoughTwoNeverStart`, `TestEveryCommitteeWithAMajorityOfItsFoundersCatchesUp`, `TestFoundersWithCopiedFoldersSignOnceAllHaveStarted`, `TestABackupFromBeforeTheFirstRunDoesNotFoundTheNetworkAgain` and `TestFoundersThatWereCutOffFromTheStartSignNoLowCount`.
