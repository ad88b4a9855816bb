# An ordinary outage (N85, P42, U19, A60, K213)

**The problem.** A model that played ordinary faults on real processes, with the settings of `init`, found one that cost more than seconds. After a power cut from which one member stayed away, 99% of unlisted mail got no verdict for 17 to 19 minutes.
The aim was 30 s by default, with no wrong denial.

**That aim is missed, and cannot be met.** A power cut or a crash of most nodes, with a member away, costs seconds only with `trust_disk`. A long cut (A60) now ends on the authorities' word. That also bounds the wait after a reboot beside a bare majority (K213).

## Two fears under one name

A node that was unsound feared one of two things, and waited four epochs for either.

- **It may have missed a roster version, or forgotten one.** A quorum of the authorities can say that there is none. We had ruled that out, since no answer may wait for them. But they can end a wait that would go on anyway.
- **Its key may have signed for something that its disk lacks.** Nothing can say that it has not.

## Why that takes a trusted disk

`TestAPowerCutLooksJustLikeARollbackPastAListing` plays two stories among seven. In one all lose power for 30 s. In the other they go on, show a listing, and are booted from snapshots of that same moment. The seventh stays away in both.
The six have the same disks and clocks, and for three epochs are sent the very same bytes at the same times. So a rule that lets them deny in the first has them deny a shown listing in the second.

That listing may have been made a moment before the boot, and lives for three more epochs. So the present wait is the shortest that is safe. It shrinks only with the epoch.

| option | result |
|---|---|
| Trust every reboot ([patch](trials/open-wrong-answers/trust-every-reboot.patch)) | The tests of N85 and P42 pass. Seven tests of old disks fail, by denying a listing. It stays the switch `trust_disk` |
| Trust a restart with no reboot, if the memo agrees with the log ([patch](trials/open-wrong-answers/resume-on-the-memo.patch) on the commit that took it out) | Built, and taken out again: see below |
| Trust logs that all end at the same head, as after a power cut | Not built. The test's snapshots do, and so do those of one hypervisor |
| Wait for a lease, and not for the listing's life | Not built. The absent member has stopped showing it, but clients were promised that nobody denies it until it expires |
| The authorities follow the heads, and say which was the last | Not built. It would end the measured scene, in which they keep their power. But members that are cut off from them must go on listing, so the two stories come back with a cut in the second |
| A counter in a TPM, or the volume's serial number | Not built. A hypervisor takes a virtual TPM back with the disk, and a rollback in place keeps the serial number |

## The memo shows only that nothing ran here

The memo is in the machine's memory, and has the log's length at its last sync. No snapshot of a disk can fake it. So we let a node start sound if its log agreed with that, and its machine's boot time had not moved. A crash of all seven then cost 4 s, and every test of old disks passed.

A model that had not written it then broke it on real processes, with no liar. Five of seven ran for a while from copies on spare machines, and helped to list an item. The spares were lost, and the first machines were started again, each with its own memo. They denied the item 283 times in 20 s.
We had seen that case, and had wrongly dismissed it as two nodes with one key. The two never ran together, and it is what an operator does after a failed move. `TestMembersThatFailBackToTheirFirstMachinesDenyNothing` has the scene.

One form may be safe: the memo counts only within some seconds of its last note, and every other start gives no vote for a head in as many seconds. We did not build it. A clone of a whole disk looks rebooted, so every power cut would cost those seconds more, and only the quickest restarts would gain.

## Results

Seven real nodes and four authorities, as `init` makes them, with 14 fingerprints a second at each. One run each unless it says so, on two cores that other work kept about 90% busy. The time is the longest for which a running node gave no verdict.

| the outage; one of seven stays away | no verdict | tallies stale 45 s later |
|---|--:|--:|
| a power cut | 1,074 s | |
| that, with `trust_disk`, in three runs | 3.8, 18.1 and 3.7 s | 0 of 20 |
| a cut into three and three, for 20 minutes | 9.7 s after the heal | |
| with the memo's rule, now out: a crash of 30 s; that with three away | 4.1 s; 3.9 s | 0 of 20 |
| with that rule: a crash of 15 minutes | 3.8 s | |

The slowest run with `trust_disk` shared its cores with two simulations, and we did not trace it.

In virtual time the word also has three of five flag at once after a reboot. On real processes their heads were back in 6 s, but all then said that clearings may be missing, and were still stale after 90 s. That fear is of the disk, so the word cannot end it. By reading it lasts four epochs, where the old wait had no end.

No run had a wrong denial. From 10 to 12 s after the long cut, two of 1,888 answers gave a count of 4 for 6 holders. The script calls that wrong, though promise 1 gives two epochs from a heal.

## What it costs

- One record an epoch in the log.
- Among three members whose authorities have services, a reboot while the third is away now makes all stale until that or the authorities answer. Before, they flagged at once, and could revive an old version (K214).
- A member that waits asks each authority every 2 to 24 s.
- The doubt after a long cut also happened to cover a member whose copy ran elsewhere while it was itself still running. That is two nodes with one key, which counts as a liar, and a short cut never covered it.

## What `trust_disk` gained

- It checked only at the start that the last run was recent. A node that then sat behind a cut with no epoch never noticed that it might have been dropped. We found that by reading, and `TestPeersThatWereDroppedWhileStartingDoNotVouchForEachOther` has the scene.
- It did nothing after an outage of over three epochs. The authorities' word now ends that wait too.
- The counting plane had its own doubt of every start, so a run with lookups back in 4 s had 20 of 20 tallies stale. A trusted start is now the same as a cut there.
