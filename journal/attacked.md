# Attacking the second protocol

A reader who had written none of the second protocol went through its specification and its core, looking for
ways to break it. Each suspicion was tried against real peers, with liars played by hand. The tests that were kept are
`internal/core/peer/ambush_*_test.go`, and one in `gossip`; each failed before its fix. Figures are measured, among seven peers
with one or two liars, unless they say otherwise.

## What broke

| attack | what happened | the rule now |
|---|---|---|
| A proposer dates its updates 8.9 s back, as far as jurors allow. | Each told the jury that it was at work, and made no list current. **One liar made the honest peers stale.** | Only an update under 4.5 s old puts off the jury's next. |
| A liar collects members' signed counts of 0, and later answers another peer's question with them. | **A signed majority for 0, with three reports saved.** | A tally signs the question's nonce. |
| A juror proposes what the last epoch listed, again and again, with the old proofs. | Each verification was charged to the honest holders, who became too loud. **A new campaign waited 102 s**, with epochs of 60 s. | A proof that is no news is charged to nobody, and is verified last. |
| A neighbour offers a restarted peer one update under thousands of names, and serves each in time. | The peer waited for it, and was still stale after a minute. | Once level with most neighbours, a peer waits only while new updates come. |
| A liar changes the item in a question, and passes it to its mates. | Their true answers looked false. The asker banned the honest members, and got no tally. | An answer repeats its question. |
| A liar sends every member another holder's report as a retry. | It took the place of the holder's own in the queue, and the report was not saved within the epoch. | Only the holder may retry. |
| A liar has members carry true recounts to their mates; or tells them that their mates lack a report. | Recounts, or copies, filled the links, and batches waited behind them. | A proof must be for the end of its path. A link's window is shared among kinds. |
| A mate makes 100,000 batches of one report. | Offers overflowed, so each comparison ended in another: 1.2 GB of announcements in a minute, and a restarted member did not catch up. | Repeated comparisons wait for each other. That alone gave 0.55 GB, and the member caught up. A tiny batch also costs more quota now. |

The first and third have one cause: a signal that was meant to come from honest work could be produced by a liar
at no cost. Both fixes ask whether the thing was of any use.

## What did not

- **Junk proofs shown only to the first proposers,** so that every voter must fetch them and real entries wait in the same
  proposals. Real items were listed in 0.5 to 0.7 s with no junk, and in at most 2.7 s with 800 junk proofs a second, among 60 peers.
  Among 210 peers, with 300 a second, the longest was 1.8 s. I had expected proposals to expire.
- By reading only, I found no way to list an item without `need` true reports, to take an epoch back, or to cause a panic;
  and no other way to have one honest peer ban another.
- Of the link layer I read the lobby, framing and redialling, and found only the cost of tiny messages below. I did not read the handshake, or attack real sockets.
- Roster changes were read, and not attacked.

## What is open

- **Hoarded updates.** Lying proposers collect votes, keep the certificates, and release them all at once. Every peer then falls behind its neighbours:
  5,948 updates made all stale for 11 s. Peers now pass on no old update that adds nothing, which ends that form. But each listed item has a true proof for the
  next epoch, which nobody honest proposes, and which does add something. With one in each update, 5,327 made all stale for 10 s. Dismissing those too left 9 s, since liars can
  wait for the first entry to expire. The cure is for jurors to refuse entries that are no news, at the risk of sinking an honest proposal that races an update.
- **Reports and shares have no quota.** Only the queues' work bounds them: by arithmetic, over 1 GB of index from liars who make true reports at will.
- **Batches have no author,** so quotas are kept by link, and liars can spend those of the honest mates who pass their batches on.
- **Reading frames is outside a tick's budget.** 256 KB of four-byte messages from each of 21 links took 0.35 s.
- **Each liar that ranks before the first honest proposer can put off an idle jury's update once.** By arithmetic, three are enough to make peers stale at a round trip of 300 ms.
- **A receipt may have any number of digests,** so a committee of liars can have a holder log 2 MiB for each report that is at home there. I tried refusing more than a batch has,
  and took that back: two of the lab's attacks send such receipts, and expect them to be read.
- **A proof's key is 12 bytes.** Two items with one key take 2⁴⁸ hashes to find, and would sink the proposals that name either. Not tried.

## Finer attacks, as the manual listed them

| attack | what stops it |
|---|---|
| Hold up the jury: `stall`, `spoil`, `hurry` | Every juror may propose, and an earlier rank can put an entry off only once. Whoever lists what the lead has left out takes the lead, and only the lead gets votes for what is not overdue. False votes are found by halving. A rank gets hardly more votes than an honest one asks for, even if it hides its updates. A jury that lists nothing gets no honest votes for pulses, and the stand-by takes over. |
| Pass as a known sender, or as allowed mail | A signature counts only on the whole message as the reader gets it, with its subject signed, and no second author or subject above. A `Reply-To` or other field that the signer left unsigned can still be added. `recipient` entries match only an envelope of plain addresses. |
| Make claims through a relay's UDP ports | A port has one family of addresses, so no forged IPv6 source passes for loopback. A DNS query counts only under [a secret label](../docs/digests.md#the-dns-list). |
| As the founder who runs `init`, slip in an authority or a source | `roster show` lists them all, under the network's id, which covers them and which founders compare. |
| Get an honest peer dropped | Only its own [check-ins](../docs/roster.md#absence) count, at each authority, and it takes a quorum of them. Time in which a flood closes connections does not count. |
| As an authority, stop every version, or fill the others' memory | A lock binds only those who [committed to it](../internal/authority/agree/agree.go), and the leader hears them first. Lists are counted before they are decoded. |
| As an authority, put a command in the others' invitations | An address has only the characters of host names and IP addresses. |
| Take another peer's keys, to keep it out | A vote key's proof names its owner, and a new key signs the request to change to it. |
| With no key, hold a node's port | A dialler's first bytes [are signed](../docs/links-and-log.md#links). Connections that say nothing make way for new ones. |
| Announce and never serve: `tease`, `phantom` | A peer asks another neighbour, and asks that one last for a while. |

## What is not stopped, with the reasons and measurements that the manual had

- **What the smaller side of a split lists in its first 4.5 s,** if it has most of that epoch's jury, the larger side lacks until the heal. That side cannot tell that the others have not crashed.
- **If some peers stay away or silent, and with those that have just restarted, or had no update for three epochs, they are over half, the rest doubt** for up to four epochs. They flag what they list, say `stale` of all else, and are not `ready`.
- **Old disks can still hide listings** that only absent peers have: if half of the witnesses lie or were cut off when the listing was made.
- **Loud holders wait.** While liars fill the jury with true junk, an item can be held back if its holders are very large relays, or relays that liars have mailed. That [breaks promise 1](bugs/loud-holders-campaigns-were-buried.md).
- **On lines or cores too slow for the planned rate, holders that stand out wait with the junk.** Those are holders with over 16 times the median peer's level, which can be less than twice the planned one. Their items get proposals apart from louder ones, but share a queue on each link.
- **Liars who vote on both sides of a cut** can keep the smaller side current without the other's listings, if with them it is [a quorum](../docs/heads.md#witnesses-and-heads) of the witnesses. That side cannot tell that the others have not crashed, and promise 1 is owed with 62% of the peers.
  Among 1,000 peers that takes 36% of the honest ones.
- **A lookup in the first 4.5 s of a cut,** or after a pause of about a second or less (two, if the node was already slow or being paused), may lack what was listed meanwhile.
- **Hoarded updates are rationed, not ended.** Liars can have updates certified, keep them, and release them together. A rank gets one vote for each entry, and two in 1.5 s for what is no news to it. Old updates that add nothing are not passed on.
  But liars with many true items of their own can still hoard an update for each, as fast as jurors will vote, and every peer must check those.
- **Liars can lend an item their loudness, for one retry.** A member first proves an item with the holders that are quietest by its own levels, and those may be liars who flood only the jury. With the next try, each juror chooses.
  21 such liars among 64 peers took a listing from 0.75 s to 6.1 s. By having jurors verify the item's proof with their own names first, they took it to 9.2 s (both measured).
- **Whoever makes most peers busy can grow the list** as fast as the jury works, since that cannot be told from real mail. Beside a lying third, that takes mailing a sixth of the relays.
  Among 24 peers such junk was listed at 3,000 items a second (measured). At that rate the list takes some 300 MB, which is outside the bound on [others' reports](../docs/security.md#memory-disk-and-cpu).
- **Liars can fill a member to its bounds.** By paths and shares that is 10 million reports of an epoch, where real mail makes 180,000. A member keeps five epochs.
  Lying mates can add 53 million more in all. A batch is stored whole and has no author, so only the mate who brings it can be charged, and honest mates pass on what liars gave them.
  **Memory for all these stops at 1,280 MiB**, whatever the roster's sizes, so a node fits a machine of 2 GiB. They can still take **8 GB of disk**.
- **Liars who each flood with over 530 keys a second fill the batches.** A relay with more mail than each of them then does not get all of it saved. A larger `planned_mail` raises that limit in proportion.
- **When memory is tight, large relays lose their room.** From 768 MiB on, each holder has about 300 reports of an epoch at a committee, which is three times the planned mail, and fewer from 1,024 MiB on. Only reports within those rooms then make room for others beside them, and the member fetches no batch that has more. It may then sign no tallies.
  A third of the peers cannot use up the rest in their own names. If they also have junk delivered to most honest relays they can, and the member stores and signs nothing new until an epoch expires.
- **A holder can be crowded out of a full committee.** Beyond 75 times its share of the planned mail there, its reports are refused. That is 6,600 an epoch, but only 14 at 400,000 peers, and anybody can mail it such items.
  Its report is still taken beside another holder's that has room: one for one, or up to `need` if that is 8 at most, or up to 8 until memory is tight. So an item goes unlisted only if all its holders are crowded out, or most where `need` is over 8, at both its home and its twin.
- **Tiny batches** can outnumber the 16,384 announcements that a peer remembers of a mate, and then the two compare again and again. Each is charged as 8 reports; without that, 100,000 of them cost 0.55 GB in a minute (measured).

These need no reports:

- **Reading frames is bounded for each link, and not in all.** Each of 21 lying neighbours can make a tick read 256 KB, in 4 ms. A machine 30 times slower than ours would then not be heard.
  A TLS record without data, which would cost far more than its bytes, ends its link.
- **Liars can use up a tick's budget**, which is half a core, and on a machine with time to spare 0.9. Honest senders keep their turns. A peer that this makes miss ticks also sends its own reports more slowly, down to five a tick. After five seconds they go as fast as prompt receipts allow, unless liars [keep those too](bugs/a-flood-kept-a-large-relay-from-reporting.md).


### Receipts and tallies

- **Liars can use up what a member fetches from honest mates,** by giving each of those different batches. A member that has lost its disk then cannot keep up with all that its mates have.
  While that lasts it is not `ready`, and it signs no tally until two epochs have begun. It signs nothing false.
- **A liar on the path can ask in the holder's name,** and have the member send a receipt in each turn. Such repeats are charged to the link that brings them, and nothing is batched or logged for them.
- **One lying mate can delay a restarted member's tallies** by half an epoch, by serving it true batches. If half of its mates withhold, it waits as above.
- **Liars can delay `saved`.** By batching first and keeping the receipts, they took the median from 1.2 s to 7.1 s (measured, among 48 simulated peers).
  And a member's own batches share a turn on each link with those that mates fetch from it.
- **Where liars are most of the members that it reaches, an honest one can sign too low a count:** just after a cut, or after a lost disk if every honest mate but one has lost its own too.
  So can a committee that all comes back with old disks, unless one is late and the whole network was down. The tally's count still has every report that an honest member within the asker's reach has.
- **A report that only liars signed for rests on its holder,** until one honest member of its home or its twin has it. If its first tries and probes are all lost, and the holder then stays down, so is the report.
- **If half of a committee start on empty disks in a network that is at work,** they sign no tally until two epochs have begun, and are not `ready` for five. A founder that starts for the first time, however late, knows that it has lost nothing.
- **While two of its mates are away or silent, a member that has lost its disk signs no tally** of that epoch, the next or any before, though it is `ready`. If half of a committee are wiped in turn meanwhile, those tallies are stale.
- **If a third of a committee restart while another third is silent,** the same holds: their disks may be old, and the silent may be those who saved a report with them.
- **A tally can lack a saved report whose honest keepers are all out of the asker's reach,** and not be stale, if liars and members that never got the report are a majority of the home. That needs no liar if a fallback saved the report and is then cut off, or was cut off with the holder under 4.5 s before. To be sure would take the answers that silent liars withhold.
- **A tally of several thousand holders can be stale,** as the asker has 2.5 s to verify their reports. One of 2,500 drawn claims, the dearest kind, is not (simulated).
- **If no honest member of an item's home or of its twin is up,** its holders meet at a later fallback only while they are up themselves, and two or three rounds later. Beyond 2,000 peers a round asks few members, so that takes longer, and has not been tested.

- **A node that starts with a wrong clock can still misdate claims** if it crashes before that is set. A slow clock then loses them, unless the disk has a recent update. It signs them only once it has compared its clock with its neighbours'; or after it has heard under half of those for 4.5 s, and then again if the clock is set. While it knows its clock to be wrong it refuses new ones, but keeps them in memory, and dates them if it is set within two epochs.
- **A node whose clock is over 4 s slow refuses the first updates of each epoch.** It says `stale` while two thirds of its neighbours show that. If liars among them hide it, it has gaps three seconds after those updates are offered.
- **An overloaded network lists less than it could.** Nodes go on taking mail, and what they cannot send in two epochs is lost. Holders hold back by different amounts, so some of what is sent lists nothing.
  At two and a half times their capacity, simulated machines listed three fifths to three quarters of their best; [others did worse](slow-machines.md#overload). What was saved stays saved.
