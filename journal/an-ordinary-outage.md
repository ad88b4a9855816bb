# An ordinary outage (N85, P42, U19, A60, K213)

**The problem.** A model that played ordinary faults on real processes, with the settings of `init`, found one that cost more than seconds. After a power cut from which one member stayed away, 99% of unlisted mail got no verdict for 17 to 19 minutes.
So it was after a crash of all nodes, since every start was unsound. The aim was 30 s by default, with no wrong denial.

**It is met for every outage but the one that it was set for.** Crashes, restarts and long cuts now cost seconds. A power cut costs seconds only with `trust_disk`, and no rule can do better.

## Three fears under one name

A node that was unsound feared one of three things, and waited four epochs for any.

| it fears that | evidence that ends the fear |
|---|---|
| its disk is old, though the machine has kept running | **The memo.** It is in the machine's memory, and has the log's length at the last sync. It already caught old disks. We had never let it clear one |
| it has missed a roster version, or forgotten one | **The authorities' word.** We had ruled that out, since no answer may wait for them. But they can end a wait that would go on anyway |
| its disk is old, and the machine has rebooted | None |

A memo can be taken back too, with a snapshot of the machine's memory. That moves the boot time, which is the clock less the uptime, so the memo has that as well. It also keeps a memo that is wrongly on a disk from vouching after a reboot.
What it cannot see is a run with the same key on another machine, within three epochs and with no new address.

## Why a power cut takes a trusted disk

`TestAPowerCutLooksJustLikeARollbackPastAListing` plays two stories among seven. In one all lose power for 30 s. In the other they go on, show a listing, and are booted from snapshots of that same moment. The seventh stays away in both.
The six have the same disks and clocks, and for three epochs are sent the very same bytes at the same times. So a rule that lets them deny in the first has them deny a shown listing in the second.

That listing may have been made a moment before the boot, and lives for three more epochs. So the present wait is the shortest that is safe. It shrinks only with the epoch.

| option | result |
|---|---|
| Trust every reboot ([patch](trials/open-wrong-answers/trust-every-reboot.patch)) | The tests of N85 and P42 pass. Seven of the eight tests of old disks that we ran then fail, by denying a listing. It stays the switch `trust_disk` |
| Trust logs that all end at the same head, as after a power cut | Not built. The test's snapshots do, and so do those of one hypervisor |
| Wait for a lease, and not for the listing's life | Not built. The absent member has stopped showing it, but clients were promised that nobody denies it until it expires |
| The authorities follow the heads, and say which was the last | Not built. It would end the measured scene, in which they keep their power. But members that are cut off from them must go on listing, so the two stories come back with a cut in the second |
| A counter in a TPM, or the volume's serial number | Not built. A hypervisor takes a virtual TPM back with the disk, and a rollback in place keeps the serial number |

## Results

Seven real nodes and four authorities, as `init` makes them, with 14 fingerprints a second at each. One run each, on two cores that other work kept 90% busy. The time is the longest for which a running node gave no verdict.

| the outage; one of seven stays away | no verdict |
|---|--:|
| all crash for 15 minutes | 3.8 s |
| a cut into three and three, for 20 minutes | 9.7 s after the heal |
| a power cut | 1,074 s |

## What it costs

- One record an epoch in the log.
- Among three members whose authorities have services, a reboot while the third is away now makes all stale until that or the authorities answer. Before, they flagged at once, and could revive an old version (K214).
- A member that waits asks each authority every 2 to 24 s.

## Wrong guesses

- We took the old `trust_disk` path to be ready for use by default. It checked only at the start that the last run was recent. A node that then sat behind a cut with no epoch never noticed that it might have been dropped. `TestPeersThatWereDroppedWhileStartingDoNotVouchForEachOther` has that scene, which we found by reading.
- We first let every restart in the simulator keep its memo, and the test of N85 lost its mark. But half of its kills are power cuts. Those now lose the memo, and the mark is back.
- We thought that lookups were all. The first run on real processes had them back in 4 s, and 20 of 20 tallies stale: the counting plane had its own doubt of every start.
