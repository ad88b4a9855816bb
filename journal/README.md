# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what went wrong.
An entry says what we knew then, and is not brought up to date. This page says which conclusions still stand.
Where an entry sends you to the manual for a timer or a rare case, read that page as it was at commit `5c2b403c`.
The testers and reviewers that entries name were models. Nobody outside the project has reviewed it.

Tallyfold has had three designs:

| design | where | an item was listed when |
|---|---|---|
| the baseline | commit `9e44b6b` | a majority of its committee said so |
| the first protocol | commit `3af02e5` | a jury, drawn by a threshold beacon, had sampled its proof |
| **the second protocol** | [docs/protocol.md](../docs/protocol.md) | a jury, drawn from the roster's seed, has verified its proof |

Start with [second-protocol](second-protocol.md), and then [listing](listing.md) and [outside](outside.md).

Older entries use the first protocol's words: *lane* for path, *bundle* for batch, *editor* for proposer, *edition* for update and *pulse* for heartbeat.
Its beacon and keepers, tips and spotters, panels, calls and `dkim` evidence have no successors. Its documents and raw results are in its commit: `git show 3af02e5:docs/protocol.md`.

## These stand

| The protocol | |
|---|---|
| [second-protocol](second-protocol.md) | why the first was replaced, and by what |
| [one-queue-for-confirmed-mail](one-queue-for-confirmed-mail.md) | a holder keeps mail until it is saved, and refuses what has no room |
| [refusing-any-relay](refusing-any-relay.md) | how a full node refuses mail, in whatever order its relay sends it |
| [late-proofs](late-proofs.md) | a committee proves what is unlisted, however late |
| [what-a-report-costs](what-a-report-costs.md) | cheaper rows, a twin that shares less, and the memory of the largest network |
| [junk](junk.md) | what a flood of claims costs under streams, and the rations that bound it |
| [junk-on-thin-lines](junk-on-thin-lines.md) | why fast peers' floods made thin ones stale, and what yields now |
| [what-a-juror-verifies](what-a-juror-verifies.md) | draws, long junk, batches, and the waits at a change of jury |
| [streams](streams.md) | the counting plane that is to replace the present one: one store, cursors on links, and what it costs so far |
| [overload-in-streams](overload-in-streams.md) | what a peer refuses under streams, at what pace it takes that later, and what goes first on a thin line |
| [where-the-time-goes](where-the-time-goes.md) | the main job, phase by phase, beside the limits of the hardware |
| [the-switch](the-switch.md) | what stopped the switch to streams twice, and which tests it changed |
| [vouching](vouching.md) | when a tally of that plane may say that it lacks nothing |
| [an-even-hand-over](an-even-hand-over.md) | why a version's rows move at an even pace, and how no listing waits for them |
| [what-a-version-moves](what-a-version-moves.md) | why each version deals all seats anew, and how long shelves last |
| [event-time](event-time.md) | in the streams build, a report is true for ever, and a prover needs no debts |
| [spares-with-no-window](spares-with-no-window.md) | how late reports meet where the window is one epoch; why not by a whole keeper |
| [an-ordinary-outage](an-ordinary-outage.md) | why a long cut now costs seconds, and a power cut with a member away does only on trusted disks |
| [open-wrong-answers](open-wrong-answers.md) | a fix that was built and run for each of eight wrong answers, and what six of them broke |
| [the-lease](the-lease.md) | why a new listing waits, and for how long |
| [the-long-lease](the-long-lease.md) | why a listing waits 16 s among over 65 members, and the cheaper ways that we found or rejected |
| [notes-have-whole-items](notes-have-whole-items.md) | why past listings are fetched with their fingerprints, and what that costs |
| [scoring-at-the-certificate](scoring-at-the-certificate.md) | mail is scored before the lease ends; three ways to shorten the lease that lost |
| [what-protocol-7-costs](what-protocol-7-costs.md) | those two under `siege`, and the checks of long faults |
| [popular-and-reported](popular-and-reported.md) | why claims are the default, with two statuses; and stamps need several sources |
| [clearing](clearing.md) | one signed list for each signer, beside the core, to withdraw a wrong listing |
| [counting-window](counting-window.md) | counting for up to a week, by one rule for keeping reports |
| [seven-operators-again](seven-operators-again.md) | founding, a slow campaign and a clearing, from the guide |
| [proposers](proposers.md) | how a jury gets its work |
| [thousand](thousand.md) | how many peers one machine carries, what stops it, and what liars cost |
| [hosted-liars](hosted-liars.md) | many liars in one process cost a quarter less, and attack as hard |
| [shelves](shelves.md) | the new counting plane's store: our own files against Pebble, what a crash leaves, and the importer |
| [write-convoy](write-convoy.md) | why syncs take seconds on a full machine, a thread for them that did not help, and the ring |
| [beat](beat.md) | one juror leads, and proposes once in 400 ms |
| [narrow-jury](narrow-jury.md) | half of a jury does its work, while it has votes to spare |
| [jurys-ceiling](jurys-ceiling.md) | a jury that begins narrow, and does no more in a stall; six faults of our own on the way |
| [one-certificate](one-certificate.md) | listings carry the pulse and ready recounts; the beat of several juries |
| [late-jury](late-jury.md) | why recounts failed first among 1,000 peers; retries that only offer |
| [recount-backlog](recount-backlog.md) | six reasons why counts were late after a cut; a first mend that lost items; what a certificate costs |
| [proofs-on-demand](proofs-on-demand.md) | why a late jury is sent only the recounts and junk that are proposed; how few recounts would do |
| [signature-count](signature-count.md) | who checks what, and what was saved |
| [heads](heads.md) | a list is whole if witnesses have signed for it, whatever the neighbours say |
| [past listings](past-listings.md) | heads vouch for a week of listings, so any one member can give them |
| [fairness](fairness.md) | who goes first when liars make true junk; but for its discount for short proofs |
| [payers](payers.md), [offers](offers.md) | why counts came late under junk; letting a juror choose what it is sent |
| [one-queue](one-queue.md) | what a peer does when there is too much to do |
| [quick-listing](quick-listing.md) | a slow tempo spares the steps of a first listing |
| [tempo](tempo.md) | a network that is short of CPU slows down, and holds mail back last |
| [strain](strain.md) | one measure and one law set the pace |
| [wheel](wheel.md) | reports and shares wait for their seats' slots, and so share frames |
| [certificates together](certificates-together.md) | pulses, heads and recounts share the next listing's check, sync and frames |
| [signatures](signatures.md), [bls](bls.md) | which kind of signature is used where, and what each costs |
| [probes](probes.md), [detours](detours.md) | a receipt that only liars signed; and when they are on every path too |
| [seals](seals.md) | one member batches a report, and any can give its receipt |
| [delivery](delivery.md) | fewer shares, copies and syncs for each report; why rounds, probes and receipts stay |
| [trust](trust.md) | a report is verified when it is used, and spot-checked before |
| [a member's cost](members-cost.md) | signatures checked a few times a second; a flat index; why each member still has its own seals |
| [one-loop](one-loop.md) | probes are answered only if something is wrong, and a carrier says who is down |
| [longer-turns](longer-turns.md) | members batch and seal less often, above all at a slow tempo |
| [repair-budget](repair-budget.md) | all repairs take turns at one budget, which lateness cannot raise |
| [shortening-the-core](shortening-the-core.md) | few repeats and no needless rule were found; which test holds each rule, and where the lines are |
| [stacked-receipts](stacked-receipts.md) | a holder checks its receipts together, and `saved` comes later |
| [late-heads](late-heads.md) | late heads make no more proposals; an epoch is compared in parts |
| [heads in trouble](heads-in-trouble.md) | heads wait neither for the disk nor for the last ballot, and begin on one path |
| [grafts](grafts.md) | a peer behind a liar is pushed to by a mate; what the slowest peers wait for; the least that BLS can take |
| [turns](turns.md) | why members batched the same reports under load |
| [slow-machines](slow-machines.md) | floods and overload on slow cores and thin lines: a window for every link, and ticks that stay short |
| [junk-waits-apart](junk-waits-apart.md) | junk is told from mail by the median peer, and gets what is left of a line, a core and a disk |
| [quiet-holders](quiet-holders.md) | what a member stores and batches when there is too much |
| [tick](tick.md) | how often a peer acts, and other tries at less CPU |
| [seed](seed.md) | dropping the beacon, and sizes that follow the roster |
| [silent-links](silent-links.md) | recovering from a cut on any kernel, and telling slow from dead |
| [storage](storage.md) | the log |
| [stored-formats](stored-formats.md) | one file of marks in each folder; golden folders of a release; what opens of protocol 2's |
| [naps](naps.md) | a busy peer skips two ticks in three; and why fewer frames, a longer ring and more huge pages lost |
| [thrift](thrift.md) | what timer slack, a kernel timer, huge pages, syncs on demand and batches by key gain |
| [the way from socket to socket](cold-path.md) | the roofline of frames, syncs and calls; lent frames and short headers; our own TLS records, and what else lost |
| [a crowded machine's tick](crowded-machine.md) | a node that waits for a core ticks half as often, and shares its syncs |
| [the daemon's share](daemons-share.md) | what links, syncs, waking and the API cost a node, what made that less, and what did not |

| Checking it | |
|---|---|
| [lab](lab.md) | addresses, partitions and costs on one machine |
| [ci-side-by-side](ci-side-by-side.md) | timed tests on their own cores, and simulations in the time that is left |
| [scenes](scenes.md) | one driver for the ambushes, with messages named by purpose; how the port was checked |
| [rosters-in-traces](rosters-in-traces.md) | roster changes in traces, and what the checker owes across one |
| [stricter-checker](stricter-checker.md) | owing what was offered, judging stale time, true junk, and lost machines |
| [lab-across-machines](lab-across-machines.md) | partitions and the audit with no machine in charge; what the lab cost |
| [lab-second](lab-second.md) | judging a sample by its tickets, and the tests that were retired |
| [long-soak-second](long-soak-second.md) | two soaks of 9,000 seeds: slow clocks, slow machines, wiped majorities, too few links, lost probes |
| [long-soak-third](long-soak-third.md) | a shorter soak of the protocol with heads, each failure traced; and the fuzz targets |
| [many-runs](many-runs.md) | what 200, 1,000 and 5,000 real processes and a third soak found |
| [scripts-that-could-not-tell](scripts-that-could-not-tell.md) | why twenty old scripts no longer passed, and where three leads from a stress test led |
| [large-shapes](large-shapes.md) | what grows from 1,000 peers to 400,000, why 3,000 collapsed, and what the large runs will cost |
| [three-sites](three-sites.md) | this protocol on many machines, with loss of power, of disks and of a site |
| [roster-change](roster-change.md) | what a roster change and a restart cost, filing mail ahead of a version, and handing over only the rest |
| [handover](handover.md) | why a roster version begins by a handover head, and not by the clock |
| [mending-the-handover](mending-the-handover.md) | write-offs that need half of the members, disks that forget a promise, whose bar judges an entry, and a follower's quorum |
| [judging-absences](judging-absences.md) | a rule for who has the past, and why it was undone |
| [promise-check-after-the-switch](promise-check-after-the-switch.md), [promise-check-of-streams](promise-check-of-streams.md), [promise-check-of-protocol-8](promise-check-of-protocol-8.md), [promise-check-of-protocol-7](promise-check-of-protocol-7.md), [promise-check-of-protocol-6](promise-check-of-protocol-6.md), [promise-check-to-958722a](promise-check-to-958722a.md) | every run of the checks from outside, and what each found |
| [two-unexplained-failures](two-unexplained-failures.md) | a small jury that liars held, and a scene whose cores were full |
| [what-checks-each-promise](what-checks-each-promise.md) | the promises beside their tests |
| [ported-tests](ported-tests.md) | each fault test that was renamed, restaged or removed |
| [audit-of-changed-tests](audit-of-changed-tests.md) | which of 236 changed tests had become weaker, and what was restored |
| [outside-check](outside-check.md) | a second check, by a model that had read neither the node nor the checker |
| [liars-second](liars-second.md), [attacked](attacked.md) | attacks on the second protocol. Some that they call open have since been closed: [security.md](../docs/security.md#6-what-is-not-stopped) has the rest |
| [attacked-again](attacked-again.md) | checksums that cancel, and junk that sank every recount |

| Mail and operators | |
|---|---|
| [accepted-mail](accepted-mail.md) | how a node hears that mail was finally accepted, and how a header survives a content filter |
| [beside-other-software](beside-other-software.md) | whose `Received` line is believed; a log that nothing waits for; ten faults that came of trusting defaults |
| [saved-files](saved-files.md) | reading files and mailboxes as people save them, and which libraries do it |
| [one-key-that-marks](one-key-that-marks.md), [scopes](scopes.md) | one key of all the words, and traits that only hint; clones against many domains |
| [spam-reports](spam-reports.md) | a second count, under keys of its own; how far links can be trusted |
| [reports-stop-spam](reports-stop-spam.md) | marking signed and personal spam without framing its original; the network and the mailer; false hints |
| [sweep](sweep.md) | moving delivered copies through Dovecot, with no state of its own |
| [sparing](sparing.md), [reading-mime](reading-mime.md) | mail that no count may mark; what a library decodes, and what stays ours |
| [known-senders](known-senders.md) | whom a relay never marks, and why senders' signatures are not evidence |
| [remembering](remembering.md) | a week of listings, in a fixed room on the disk |
| [relay](relay.md) | one judge for Postfix, Exim, Rspamd and SpamAssassin |
| [each-interface](each-interface.md), [backlog](backlog.md), [quota](quota.md) | what each change gained at the ports; checks beyond the quota; a quota that follows the network |
| [ports](ports.md) | Pyzor, the DNS list and Rspamd, and racing the servers that they replace |
| [alone](alone.md) | a node with no network; how many recipients and reports it takes; what is stored, and what that costs |
| [connecting](connecting.md) | merging with a site's Postfix, undoing that, and trying the path without delivering mail |
| [pages](pages.md) | the status page, and the demo's live view |
| [manual](manual.md) | what could be cut from the documents; seven founders who follow them; the limit on batches, checked |

| Joining and following | |
|---|---|
| [followers](followers.md) | using the list without being a member, and what that may cost members |
| [policy](policy.md) | changing authorities, sources and the protocol by roster version |
| [authorities](authorities.md) | services that agree on each version; invitations; dropping the absent; a day of 400,000 peers |
| [joining](joining.md) | what a wait of 100 minutes was made of; following meanwhile; voting on parameters |
| [short-chain](short-chain.md) | keeping eight roster versions, and still proving them from genesis |
| [large](large.md) | a slice of 400,000 peers; why junk stopped a jury there, and what an aimed flood still does |
| [causes](causes.md) | saying why a node is stale, and warning first |

## These stand in part

From `listing` on, their measurements of a network are of the first protocol, or of the baseline.

| entry | what stands | what does not |
|---|---|---|
| [pace](pace.md) | holders send no faster than their neighbours can afford | how a word is chosen: see [strain](strain.md) |
| [panel](panel.md) | less gossip among jurors | the panel for recounts |
| [runtime-tricks](runtime-tricks.md) | taking mail whatever the state of the network | leaving the Go runtime alone: see [thrift](thrift.md) |
| [slides](slides.md) | on each path, a report goes past keepers that are down | that silence shows who is down: see [one-loop](one-loop.md) |
| [failed-home](failed-home.md) | earlier holders must follow an item to its fallback | how they do: see [slides](slides.md) |
| [protocol-version](protocol-version.md) | how programs with no version in common refuse each other | the version, which is now 6 |
| [listing](listing.md) | a jury, and not committees' majorities, larger committees or proofs for all | panels; the costs of certificates |
| [evidence](evidence.md) | a report proves itself, and is dated by its evidence | its spot checks and closing flows: see [trust](trust.md) |
| [committees-and-overlay](committees-and-overlay.md) | the layout, the ring, and what it means to hear a neighbour | one path at a time: a report now takes twelve or more |
| [long-lanes](long-lanes.md) | three hops at 400,000 peers; several paths and one batch | all about calls and the beacon |
| [receipts](receipts.md) | one root that a whole committee signs | probing by root, and checking only some signatures |
| [fallbacks](fallbacks.md) | five fallbacks; a stale member still signs batches | the details of choosing among them |
| [sending-once](sending-once.md) | an item keeps its committee, and a report is sent once for two epochs | that this is for small networks only |
| [roster](roster.md) | holding 400,000 members, differences, and letting a sleeper back in | the keepers' ceremony; the figures for memory |
| [transport](transport.md) | TLS over TCP, read from our own epoll set on the tick | the kernel timer; resetting links; the limit on handshakes |
| [daemon](daemon.md) | one lock, readers that never take it, and the libraries | tuning threads and the collector |
| [memory](memory.md) | the compact list | moving old indexes to disk; pacing the collector |
| [liars-and-strangers](liars-and-strangers.md) | the knock before a handshake; bounded work in a tick | sampling a proof |
| [outside](outside.md) | why the lab missed thirteen faults; showing only what is synced; no count before catching up | the fixes of F1 and F7; the tests that were expected to fail |
| [checker](checker.md) | following every list, and planting bugs | its excuses, which [were narrowed](stricter-checker.md); its findings |
| [simulator](simulator.md), [limits](limits.md) | one player for real and simulated runs; charging work at measured prices | what they found; the soak's speed |
| [many-machines](many-machines.md) | deriving everything from the seed; resuming | the results; that it cannot audit |
| [milter](milter.md) | a process of its own, and its defences | what it says of signatures and stamps |
| [breaking-mail](breaking-mail.md) | the faults of the milter and the API | all about signed mail as evidence |
| [operating](operating.md) | guarding the API; what *ready* means | that heartbeats carry no wall time; the guide that was tried |
| [watching](watching.md) | earlier copies, exports, metrics and sites with several hosts | that past listings could be read back |
| [interfaces](interfaces.md) | pages of the list, and batches of stamps | sorting each table's page together |

## These are history

| The baseline, and the first protocol's parts | |
|---|---|
| [baseline](baseline.md), [baseline-under-attack](baseline-under-attack.md) | the two versions that others are measured against; what liars do to a committee's majority |
| [near-keys](near-keys.md), [repeated-words](repeated-words.md) | recipes 2 to 5: three sampled keys, any of which marked |
| [beacon](beacon.md) | one unpredictable value an epoch |
| [editors](editors.md), [standing-in](standing-in.md) | proposing in time slots, and the slots that liars waste |
| [tips](tips.md) | a second, quick way to a listing |
| [proofs](proofs.md), [sampling](sampling.md), [wide-networks](wide-networks.md) | 400,000 peers: panels and why not succinct proofs; two rates of sampling; where the bytes went |
| [dkim](dkim.md), [full-jury](full-jury.md) | the sender's own signature as evidence, and its long proofs |
| [fingerprints](fingerprints.md) | one exact hash for a message |
| [review](review.md), [finishing-attacks](finishing-attacks.md), [long-soak](long-soak.md) | attacks on it, and what 13,680 seeds found |

| Fitting 1,000 of its nodes on one machine | |
|---|---|
| [overload](overload.md), [crowding](crowding.md) | why the network stayed down after a peak; pushing back |
| [checking-less](checking-less.md), [slow-jury](slow-jury.md) | the jury's CPU, and counts that came late |
| [full-machine](full-machine.md), [torn](torn.md), [suspense](suspense.md) | what a healed cut costs with no CPU to spare |
| [damming](damming.md) | a flood of true claims |
| [around-the-protocol](around-the-protocol.md) | huge pages, a jam at the disk, lookups, and large histories |

## Bugs

One file for each. Those that are not wholly fixed are among the [known issues](../docs/known-issues.md), or the [limits](../docs/limits.md). Most of those have been narrowed, and have a test that is expected to fail.

| | Open |
|---|---|
| U9 | [After an upgrade, a third of the members could make anything popular](bugs/an-upgrade-kept-unsafe-trust.md) |
| Y90 | [Members that had lost their disks listed items again](bugs/lost-disks-listed-items-again.md) |
| U11 | [A forged header passed by `sendmail` or a second port](bugs/a-forged-header-passed-by-other-ports.md) |
| N27, U29 | [Floods held items up in a large network](bugs/floods-held-items-up-in-a-large-network.md) |
| | [A slow peer never gave up a doubtful proof](bugs/a-slow-peer-never-gave-up-a-doubtful-proof.md) |
| K210 to K212 | [Four gaps around the handover](bugs/four-gaps-around-the-handover.md) |
| J210, J220, J221, M210 | [The plane of streams mends no wiped committee, and floods grow its heap](bugs/two-gaps-in-the-plane-of-streams.md) |
| H210, W210, S201, Q210 | [Four gaps that the counting plane must close](bugs/four-gaps-in-the-counting-plane.md) |
| Y120 | [A wiped newcomer hides the loss of a home and its twin](bugs/a-wiped-newcomer-hides-a-loss.md) |
| Y110 | [A list that has just caught up lacks an entry](bugs/a-caught-up-list-lacks-a-recounted-entry.md) |
| J111 | [Claims under a member's earlier key list nothing](bugs/claims-under-an-earlier-key-list-nothing.md) |
| L62, U39 | [The test of roster changes asked for a recount before it was due](bugs/a-test-asked-for-a-recount-too-soon.md) |
| U38, U39 | [The outside checks did not know the lease](bugs/the-outside-checks-did-not-know-the-lease.md) |
| P66 | [Empty disks vouched for each other's clearings](bugs/empty-disks-vouched-for-each-others-clearings.md) |
| R19, U35 | [A `move` that was stopped was made anyway](bugs/a-stopped-move-was-made.md) |
| R97, U36, U48 | [Setting its modes or its owner again makes an authority's folder seem a copy](bugs/setting-modes-again-makes-an-authority-seem-a-copy.md) |
| Y62, J44 | [Founders that never start kept others catching up](bugs/absent-founders-keep-others-catching-up.md) |
| Y63, Y65 | [A new majority waits for the old one](bugs/a-new-majority-waits-for-the-old-one.md) |
| Y64 | [A node that caught up skipped the lease](bugs/a-node-that-caught-up-skipped-the-lease.md) |
| U13 | [A member can learn who had a message that it can guess](bugs/a-member-can-learn-who-had-a-message.md) |
| U7 | [Liars gave a node heads that left a listing out](bugs/liars-gave-heads-that-left-a-listing-out.md) |
| U12 | [Old keys keep some power](bugs/old-keys-keep-some-power.md) |
| J44 | [Slow reboots leave tallies stale while a member is away](bugs/slow-reboots-leave-tallies-stale.md) |
| Y21 | [A long cut outlasted the jurors' memory](bugs/a-long-cut-outlasted-the-jurors-memory.md) |
| U34 | [A long fetch of past listings answers no unlisted mail](bugs/a-long-fetch-answers-no-unlisted-mail.md) |
| P12, L130 e | [A slow start dates mail too late](bugs/a-slow-start-dates-mail-too-late.md) |
| Y20, Y21 | [Mail from a very long cut was tallied, but listed nothing](bugs/mail-from-a-very-long-cut-listed-nothing.md) |
| U19, U45 | [One sound witness too few leaves peers stale](bugs/one-sound-witness-too-few.md) |
| Y81 | [A wiped member got only part of a full window back](bugs/a-full-window-did-not-fit-twice.md) |
| S210 | [A full window forgets the copies that a backlog needs](bugs/a-full-window-forgets-a-backlogs-partners.md) |
| K3, K40 | [A claim was confirmed before it had a date](bugs/a-claim-was-confirmed-without-a-date.md) |
| Y40 | [Copies that met within the window are not listed if a cut outlasts the first](bugs/a-cut-outlasts-the-first-copies.md) |
| U130, part of U13 | [A Pyzor digest gives a short code away](bugs/a-digest-gives-a-short-code-away.md) |
| F49 | [A fingerprint clears no Pyzor digest](bugs/a-fingerprint-clears-no-digest.md) |
| J84, J90, J92, J93, J94 | [A member that had been away vouched for those that lost their disks](bugs/an-absent-member-vouched-for-lost-disks.md) |
| J100 | [A roster version hides a loss from members that were away](bugs/a-version-hides-a-loss-from-absent-members.md) |
| J102 | [After a reseed, late newcomers look like lost disks](bugs/late-newcomers-look-like-lost-disks-after-a-reseed.md) |
| J103 | [After a reseed, a member that was away vouches for its old committee](bugs/an-absent-member-vouches-for-its-old-committee.md) |
| J104 | [A wiped home signs 0 while its twin is down](bugs/a-wiped-home-signs-while-its-twin-is-down.md) |
| Y41, Y100, Y101 | [A further stamped copy does not list an item again](bugs/a-further-copy-lists-nothing.md) |
| H16 | [A new roster version hid the loss of reports](bugs/a-new-version-hid-a-loss.md) |
| F57 | [Exim's cutthrough passes a forged header](bugs/exims-cutthrough-passes-a-forged-header.md) |
| U47, U14, U15, U16, U32 | [Floods that were known only by reading, or from early protocols](bugs/floods-that-were-only-read.md) |
| F24 | [Requeued mail lost its mark](bugs/requeued-mail-lost-its-mark.md) |
| F77 | [A short spam that poses as a notice is not marked](bugs/short-spam-poses-as-a-notice.md) |
| O2, O12 | [An authority that was cut off reseeded, and dropped a running member](bugs/a-cut-off-authority-acted-alone.md) |
| Q4 | [A jury that stalled below the bar never showed](bugs/a-jury-that-stalled-below-the-bar-never-showed.md) |
| X7 | [A name above a listed one was NXDOMAIN](bugs/a-name-above-a-listed-one-is-nxdomain.md) |
| B3 | [A member that was restored after a drop lost and revived requests](bugs/a-restored-member-revived-undone-requests.md) |
| P16 | [A tally lacked a report that only a silent fallback had](bugs/a-tally-lacked-a-silent-fallbacks-report.md) |
| F7 | [`export` kept a scheme that was voted out](bugs/export-keeps-a-scheme-that-was-voted-out.md) |
| B4, U8, P5 = H11, W1, H16, O15, B9 | [Members that had lost reports took themselves for whole](bugs/members-that-had-lost-reports-took-themselves-for-whole.md) |
| L130 b and c, U21, U22; L131 | [Nodes were current while counting was behind](bugs/nodes-were-current-while-counting-was-behind.md) |
| B2, O13, O10, O11 | [Old and withdrawn votes were carried, and a used invitation worked again](bugs/old-votes-were-carried.md) |
| count-3, N33 | [Some sizes had worse odds than were promised](bugs/sizes-with-worse-odds-than-promised.md) |
| F31, F27, F75 | [The new key of the whole, and what 32c8f12 stored and sends](bugs/the-new-whole-and-what-was-stored.md) |
| C9, F3, F58 | [`verify` passed edited clearings, and ones that never held](bugs/verify-passed-edited-clearings.md) |
| A130 | [Liars who hold a committee slow its tempo, and can keep a count low](bugs/liars-slow-a-committees-tempo.md) |
| K7 | [Pausing half of a jury made every peer stale](bugs/half-a-jury-stopped-the-network.md) |
| L130 | [Full machines list little](bugs/full-machines-list-little.md) |
| part of L130 | [After a cut, fetching past listings filled the machines](bugs/fetching-past-listings-filled-machines.md) |
| M88 | [Edited spam escapes more often than our targets allow](bugs/edited-spam-escapes-more-often.md) |
| P22 | [A slow node stayed stale under a flood](bugs/a-slow-node-stayed-stale-under-a-flood.md) |

| | Once held to have no full fix; a ✗ in the known issues says which still are |
|---|---|
| A6 | [Peers that were cut off behind liars denied listed items](bugs/peers-behind-liars-denied-listed-items.md) |
| A13 | [Former members could list anything for twelve epochs](bugs/former-members-listed-anything.md) |
| A60 | [A long cut leaves nodes in doubt](bugs/a-long-cut-leaves-nodes-in-doubt.md) |
| | [The survivors of an exodus doubted for four epochs more](bugs/survivors-doubted-for-four-epochs.md) |
| D3 | [A stranger's idle connections made the "disk fail" until a restart](bugs/stranger-fails-the-disk.md) |
| D30, D36, D37 | [Dropped peers answered before they had asked for the roster, and strangers could keep it from them](bugs/dropped-peers-answered-before-they-had-asked.md) |
| D45, D46 | [Newcomers vouched for each other's empty lists](bugs/newcomers-vouched-for-empty-lists.md) |
| K40 | [A claim taken just after a start is dated late, if the machine is then paused](bugs/a-paused-machine-dated-an-early-claim-late.md) |
| K4, S4, P5, N6, N8, P18 | [Members that had lost their disks, or just woken, signed counts below their receipts](bugs/members-signed-low-counts.md) |
| K6, P12 | [A burst was accepted, and never listed](bugs/a-burst-was-accepted-and-never-listed.md) |
| K9, N69 | [One word, written 100 times, changed every key](bugs/filler-changed-every-key.md) |
| M16 | [A Reply-To that was never signed passes as the signer's](bugs/unsigned-reply-to.md) |
| M120 | [A wrapping with no letter in it can be marked](bugs/a-wrapping-with-no-letter-can-be-marked.md) |
| M130, M132, M160 | [One person's unsigned mail was marked](bugs/one-persons-unsigned-mail-was-marked.md) |
| N25 | [The campaigns of relays that liars had made loud were buried, and the checker excused it](bugs/loud-holders-campaigns-were-buried.md) |
| N33 | [Liars who hold a jury list anything](bugs/liars-who-hold-a-jury-list-anything.md) |
| N35 | [Luck gets a sampled count wrong](bugs/luck-gets-a-sampled-count-wrong.md) |
| N51 | [Liars surround a few peers of a sparse network](bugs/liars-surround-a-few-of-a-sparse-network.md) |
| N85 | [A power cut leaves nodes in doubt for four epochs](bugs/a-power-cut-leaves-nodes-in-doubt.md) |
| P7, P20, P21, P33, P34, P35, P41, P43 | [Nodes with old disks denied listed items](bugs/old-disks-denied-listed-items.md) |
| P8, N20, N21 | [The default network let four liars list anything](bugs/claims-were-the-default.md); its remedy is replaced by [popular-and-reported](popular-and-reported.md) |
| P16 | [A tally lacked a report that was saved beyond a cut](bugs/a-tally-lacked-a-report-beyond-a-cut.md) |
| P37, P42 | [In a network of odd size, a minority and one empty disk vouched for each other](bugs/half-of-the-neighbours-were-no-majority.md) |
| R12, N56, R110 | [An authority with an old disk forked the roster](bugs/old-disk-forked-the-roster.md) |
| R16, R43 | [A stranger's flood got honest peers dropped](bugs/flood-got-peers-dropped.md) |
| R17, D62 | [Lying members crowded applicants out of the ballots](bugs/liars-crowded-out-applicants.md) |
| S1, K2, P1 | [A saved report was lost with its probes](bugs/a-report-was-lost-with-its-probes.md) |
| S5 | [A holder that was crowded out of its home was told `saved`, and never counted](bugs/a-crowded-out-holder-was-never-counted.md) |
| T26, T27, T30, T31, T32, T43, T44, T45, T46, T47 | [A roster change made the smaller side of a split the larger, and it denied listings](bugs/a-roster-change-made-the-smaller-side-the-larger.md) |
| T29, T40 | [A drawn claim did not meet that of a holder with a new key](bugs/a-drawn-claim-meets-none-under-a-new-key.md) |

| | Fixed |
|---|---|
| | [A member with a failed disk was a witness](bugs/a-member-with-a-failed-disk-was-a-witness.md) |
| U3 | [Members that saw no sign of late mail forgot its other reports](bugs/members-saw-no-sign-of-late-reports.md) |
| U3 | [Full machines forgot reports before the rest had come](bugs/full-machines-forgot-reports-before-the-rest-came.md) |
| L130 c | [Full machines confirmed more than they could count](bugs/full-machines-confirmed-more-than-they-could-count.md) |
| C6, E13, F50, F51 | [The milter dropped mail that got no answer](bugs/the-milter-dropped-mail-that-got-no-answer.md) |
| F88 | [A wrong token lost the milter's mail](bugs/a-wrong-token-emptied-the-milters-folder.md) |
| F87 | [A kept message's copy was dated late](bugs/a-kept-copy-was-dated-late.md) |
| J101 | [An allowed message was reported once it was folded](bugs/an-allowed-message-was-reported-once-folded.md) |
| J110 | [The advice for mixed logs named no folder](bugs/the-advice-for-mixed-logs-named-no-folder.md) |
| F86 | [`watch` missed the end of a clearing while it was stopped](bugs/watch-missed-a-clearings-end.md) |
| U35 | [Four small answers misled](bugs/small-misleading-answers.md) |
| F84 | [A returning member discarded its milter's mail](bugs/a-returning-member-discarded-kept-mail.md) |
| F83, F85 | [`report` mistook users' mail for strangers', and the reverse](bugs/stored-mail-was-taken-for-the-wrong-senders.md) |
| F82 | [A result that came too late was noted as delivered](bugs/a-late-result-was-noted-as-delivered.md) |
| F81 | [Rescued mail in an mbox was reported as spam](bugs/rescued-mail-in-an-mbox-was-reported.md) |
| F80 | [A folded line changed the key of a spam report](bugs/a-folded-line-changed-a-reports-key.md) |
| Y69 | [A roster version hid a loss that nobody had yet seen](bugs/a-version-hides-a-loss-that-nobody-has-seen.md) |
| Y91, J82 | [Whole logs were taken for backups](bugs/whole-logs-were-taken-for-backups.md) |
| Y68 | [Members that lost their rings vouch for others' denials](bugs/members-without-rings-vouch-for-others.md) |
| J63 | [A late version voids certificates of heads and clearings](bugs/a-late-version-voids-heads-and-clearings.md) |
| | [An announcement that was never served kept a node stale](bugs/an-unserved-announcement-kept-a-node-stale.md) |
| F78 | [The milter deleted waiting mail before the node had synced it](bugs/the-milter-deleted-mail-before-the-node-had-synced-it.md) |
| M170 | [Postfix rewrote a reply address, and with it a report's key](bugs/postfix-rewrote-a-reply-address.md) |
| U13 | [Votes were not signed in constant time](bugs/votes-were-not-signed-in-constant-time.md) |
| F89 | [A failed `senders add` stayed in force](bugs/a-failed-edit-of-senders-stayed-in-force.md) |
| F94 | [`watch --since` forgot which copies had been exempt](bugs/watch-forgot-which-copies-were-exempt.md) |
| F93 | [Cleared mail with a long line stayed a Pyzor hit](bugs/a-folded-copy-stayed-a-pyzor-hit.md) |
| F92, F95 | [`report` guessed which hosts were the site's](bugs/report-guessed-the-sites-hosts.md) |
| F91 | [A sender's own flag kept spam from being reported](bugs/a-senders-flag-kept-spam-from-being-reported.md) |
| F90 | [A fold in a number still changed the key of a spam report](bugs/a-fold-in-a-number-changed-a-reports-key.md) |
| Y93 | [The lease left no time for two rounds of probes](bugs/the-lease-left-no-time-for-two-rounds.md) |
| Y82 | [A reboot hid a slow campaign that had just been completed](bugs/a-reboot-hid-a-completed-slow-campaign.md) |
| Y80 | [A lapsed entry ended a new one's lease](bugs/a-lapsed-entry-ended-a-new-ones-lease.md) |
| Y61 | [A restart put held listings in the memory](bugs/a-restart-put-held-listings-in-the-memory.md) |
| Y70 | [A held listing hid a past one](bugs/a-held-listing-hides-a-past-one.md) |
| A131, H9 | [After an outage, a tally names the version before](bugs/a-tally-names-the-version-before.md) |
| W3 | [A backup from before the first run was trusted](bugs/a-backup-from-before-the-first-run-was-trusted.md) |
| O8 | [A version that took effect in the past voided saved reports](bugs/a-late-version-voided-saved-reports.md) |
| W4, H6 | [A longer window revived expired reports](bugs/a-longer-window-revived-reports.md) |
| L133 | [A relay that returned with a backlog was stale, and its items were listed twice](bugs/a-returning-relay-says-counting-is-behind.md) |
| F4 | [A spam chose which letter its reports hit](bugs/a-spam-chose-what-its-reports-hit.md) |
| C3 | [After a pause or a cut, empty disks vouched that nothing was cleared](bugs/empty-disks-vouched-for-clearings-after-a-cut.md) |
| B5 = U1, B8 | [Going back a release lost saved reports](bugs/going-back-a-release-lost-the-ring.md) |
| Y23 | [Lapsed items were listed again after restarts](bugs/lapsed-items-were-listed-again.md) |
| U33, E30, F48 | [Pyzor checks were answered, and then lost](bugs/pyzor-checks-were-answered-and-lost.md) |
| L132 | [Refusals kept a node full, and new mail out](bugs/refusals-kept-a-node-full.md) |
| X3, E16 | [`clear` and Rspamd made other digests than Pyzor](bugs/three-programs-made-three-digests.md) |
| Y24 | [Two relays' arrears made every node stale while two others were down](bugs/two-relays-arrears-made-all-stale.md) |
| T130, U26 | [Most peers doubted for a moment after a roster change](bugs/all-doubt-after-a-roster-change.md) |
| A28 | [The larger side of a split denies what the smaller listed just after it](bugs/the-larger-side-denies-what-the-smaller-listed-early-in-a-split.md) |
| K3 | [A claim taken at a start, under a wrong clock, never counted](bugs/a-wrong-clock-misdated-claims.md) |
| N17 | [Remembered listings were lost in a crash](bugs/crash-forgets-listings.md) |
| P11 | [A node denied listed items as it woke from a pause](bugs/a-node-denied-listings-as-it-woke.md) |
| Y66 | [An entry that was never shown paid its debt](bugs/a-held-entry-paid-a-debt.md) |
| Y66 | [The change feed showed entries that lapsed while held](bugs/the-feed-showed-held-entries.md) |
| L132 | [Light mail kept the end of a burst out](bugs/light-mail-kept-the-end-of-a-burst-out.md) |
| Y60 | [A certificate was denied while a later entry was held](bugs/a-certificate-was-denied-while-a-later-entry-was-held.md) |
| F41, F43, F72 | [A clearing's width was counted apart from its askers](bugs/a-clearings-width-was-counted-apart.md) |
| Y43 | [A clock that was set late lost claims](bugs/a-clock-that-was-set-late-lost-claims.md) |
| F45 | [A copy from an outage was cleared narrowly](bugs/a-copy-from-an-outage-was-cleared-narrowly.md) |
| F76 | [A copy with another number or `Reply-To` shared the key that refuses mail](bugs/a-copy-with-another-number-shared-the-whole.md) |
| L130 a1 and c | [A count's wait began only when its reports came](bugs/a-counts-wait-began-when-its-reports-came.md) |
| J43, in part | [A panic left a node hanging](bugs/a-panic-left-a-node-hanging.md) |
| F40, F44, F46, F47, F70, F73 | [A `Received` line borrowed a header, or skipped the scan](bugs/a-received-line-borrowed-a-header.md) |
| Y42 | [A restart forgot that a receipt had come in a cut](bugs/a-restart-forgot-that-a-receipt-came-in-a-cut.md) |
| J41 | [A second start hid a wipe](bugs/a-restart-hid-a-wipe.md) |
| J40 | [Taking back forged listings forgot true ones](bugs/a-retraction-forgot-true-listings.md) |
| Y44 | [A relay that had returned was in the tally, but its saved claims listed nothing](bugs/a-returned-relays-claims-listed-nothing.md) |
| J45, J46 | [A vote changed more than it said](bugs/a-vote-changed-more-than-it-said.md) |
| F55 | [An API on one address locked its operator out](bugs/an-api-on-one-address-locked-its-operator-out.md) |
| | [An overload stopped all flagging](bugs/an-overload-stopped-all-flagging.md) |
| J43 = F60 | [Jurors of a small jury panicked](bugs/jurors-of-a-small-jury-panicked.md) |
| F54, F56, F71 | [Users' own mail, and rescued mail, was reported as spam](bugs/own-and-rescued-mail-was-reported.md) |
| F59 | [Rspamd waited for its reports, and lost them in a restart](bugs/rspamd-waited-for-its-reports.md) |
| | [Small faults of the roster's commands](bugs/small-faults-of-the-roster-commands.md) |
| | [After an exodus, the rest were slow to be ready](bugs/survivors-were-slow-to-be-ready.md) |
| F52, F53 | [`watch` misjudged which copies were exempt](bugs/watch-misjudged-exempt-copies.md) |
| U6 | [A clearing ended when an authority was replaced, or all disks were lost](bugs/a-clearing-ended-with-an-authority-or-the-disks.md) |
| W8 | [A count that was completed in a split needed its last holder](bugs/a-count-completed-in-a-split-needed-its-holder.md) |
| Y5 | [A count stopped at the roster's size](bugs/a-count-stopped-at-the-rosters-size.md) |
| C2 | [A crash lost a clearing that every member showed](bugs/a-crash-lost-a-clearing-that-all-showed.md) |
| F1 | [Cleared mail was refused while its node doubted the list](bugs/a-doubt-hid-a-clearing.md) |
| E29, E28, E23 | [A filter behind Exim judged mail again](bugs/a-filter-behind-exim-judged-mail-again.md) |
| Q3, J26 | [A member remembered a listing that expelled members had forged](bugs/a-forged-listing-was-remembered.md) |
| G3 | [A full window missed the copy that completed a count](bugs/a-full-window-missed-the-completing-copy.md) |
| F9, F10 | [A gateway kept the policy of its start](bugs/a-gateway-kept-the-policy-of-its-start.md) |
| X6 | [A hidden file beside a key stopped a node](bugs/a-hidden-file-beside-a-key-stopped-a-node.md) |
| J4 | [A node whose disk hung stayed ready](bugs/a-hung-disk-was-ready.md) |
| V5 | [A late signature could panic a member](bugs/a-late-signature-panicked-a-member.md) |
| | [A later offer replaces an honest one (V6)](bugs/a-later-offer-replaces-an-honest-one.md) |
| F25, F32 | [A link that `To` repeated was left out of the whole](bugs/a-link-in-to-was-left-out-of-the-whole.md) |
| | [A local user could borrow another message's header by SMTP](bugs/a-local-user-borrowed-a-header-by-smtp.md) |
| U4 | [A lost roster dropped saved reports](bugs/a-lost-roster-dropped-saved-reports.md) |
| V3 | [A member banned its honest mates for true signatures](bugs/a-member-banned-mates-for-true-signatures.md) |
| | [A listing that a peer had missed kept it stale](bugs/a-missed-listing-put-a-peer-behind.md) |
| F22, F23 | [A narrow clearing had cleared mail refused](bugs/a-narrow-clearing-had-cleared-mail-refused.md) |
| E1, E31, E25 | [Reports of a phishing copy got its original refused](bugs/a-phishing-copy-got-its-original-refused.md) |
| C15 | [A rebuilt member's next `clear` erased its earlier requests](bugs/a-rebuilt-member-signed-its-requests-away.md) |
| C11 | [A member that was rekeyed while stopped, and then dropped, lost its requests](bugs/a-rekeyed-member-lost-its-requests-on-return.md) |
| F29, F30 | [A report missed the relay's verdict](bugs/a-report-missed-the-relays-verdict.md) |
| F12 | [A listing that was only `reported` refused mail](bugs/a-reported-listing-refused-mail.md) |
| O1 | [A relay that came back under a new id counted twice](bugs/a-returned-relay-counted-twice.md) |
| O7 | [A run with sudo kept the service from starting](bugs/a-run-with-sudo-stopped-the-service.md) |
| H7 | [A second copy kept a stamped campaign off the list](bugs/a-second-copy-kept-a-campaign-off-the-list.md) |
| Y1, Y3 | [A second gateway's stamp passed for a repeat](bugs/a-second-gateways-stamp-passed-for-a-repeat.md) |
| B1 | [A node that was restored from a slow backup forgot past listings](bugs/a-slow-backup-forgot-past-listings.md) |
| H1 | [A stale tally had a count](bugs/a-stale-tally-had-a-count.md) |
| Q5 | [A stalled jury was forgotten every third epoch](bugs/a-stalled-jury-was-forgotten.md) |
| U17 | [A starting node listened, but did not answer](bugs/a-start-synced-each-file-in-turn.md) |
| E33 | [A typo brought a removed allow entry back](bugs/a-typo-brought-a-removed-entry-back.md) |
| B11, B13 | [A version could not be closed for as long as that was needed](bugs/a-version-could-not-be-closed-late.md) |
| E17, E11, E5 | [Accepted mail was judged again, and bounced](bugs/accepted-mail-was-judged-again.md) |
| F2 | [An allowed fingerprint stopped allowing its message](bugs/an-allowed-fingerprint-stopped-allowing.md) |
| B12 | [An authority that was far behind the members forked the roster](bugs/an-authority-far-behind-forked.md) |
| O16 | [After an exodus and a reseed, the rest stayed stale for fifteen epochs](bugs/an-exodus-after-a-reseed-left-the-rest-stale.md) |
| B6 | [An old ring overwrote newer records](bugs/an-old-ring-overwrote-newer-records.md) |
| V4 | [An unsigned head let former members' update in](bugs/an-unsigned-head-let-a-forgery-in.md) |
| O5, O6, U10 | [An upgrade deadlocked the authorities, and made juries narrow unasked](bugs/an-upgrade-deadlocked-the-authorities.md) |
| O2 | [A very late version stranded the member that had it, or let it deny a listing](bugs/a-very-late-version-stranded-the-member-that-had-it.md) |
| J81 | [A stray folder stopped past listings](bugs/a-stray-folder-stopped-past-listings.md) |
| J80, J83 | [An upgrade in mid-vote deadlocked the authorities](bugs/an-upgrade-in-mid-vote-deadlocked-the-authorities.md) |
| B7 | [Another member's data was accepted after a change of key, and by followers](bugs/anothers-data-was-accepted-after-a-rekey.md) |
| C7, C8, C14 | [Four answers left a clearing out](bugs/answers-left-out-a-clearing.md) |
| C13 | [Many calls for certificates made a node stale](bugs/calls-for-certificates-made-a-node-stale.md) |
| G5, U18 | [Catching up took a minute on idle cores](bugs/catching-up-rested-on-idle-cores.md) |
| E2, E3, E15, E7 | [`clear` confirmed other keys than were scored](bugs/clear-confirmed-other-keys-than-were-scored.md) |
| C16, C12 | [`clear` said "Cleared" of what only one node had](bugs/clear-was-confirmed-from-one-disk.md) |
| F11 | [Clearing a short bounce cleared the spam in it](bugs/clearing-a-bounce-cleared-its-spam.md) |
| L130 a1 and a3, U2, P12 | [Confirmed reports expired unsent](bugs/confirmed-reports-expired-unsent.md) |
| U42 | [Replacing disks in turn lost past listings](bugs/disks-replaced-in-turn-lost-past-listings.md) |
| C5 | [Followers left no room for their own fetches](bugs/followers-leave-no-room-for-their-fetches.md) |
| W5 | [On full disks, a listing's only copy was deleted](bugs/full-disks-deleted-a-listings-only-copy.md) |
| | [Heads are slow without the first proposers, or on a slow disk (U27)](bugs/heads-are-slow-without-the-first-proposers.md) |
| W7, H4, G2 | [Late copies never raised a count](bugs/late-copies-raised-no-count.md) |
| J1 | [Founders that started after two reseeds waited for the last one](bugs/late-founders-waited-for-the-last.md) |
| O9, Y2, Y4, J2, J5, J8 | [Late mail died with its id, key or roster version](bugs/late-mail-died-with-its-id-key-or-version.md) |
| J9 | [Newcomers that started late left the whole network unready](bugs/late-newcomers-left-all-unready.md) |
| Q1, Q2 | [Liars alone reached the bar](bugs/liars-reached-the-bar.md) |
| W2, H3, G1, U41 | [Mail taken after a start in a cut was dropped](bugs/mail-after-a-start-in-a-cut-was-dropped.md) |
| B10, J6, N17, U43 | [The silence of members that lacked past listings was taken for a denial](bugs/members-that-lacked-listings-denied-them.md) |
| O14, O4 | [`move` made a secret public, and a repeated `rekey` changed the key again](bugs/move-and-rekey-were-careless.md) |
| H8, U44 | [Nine missed versions stranded a member](bugs/nine-missed-versions-stranded-a-member.md) |
| | [`observe`, `check` and the Go client mishandled batches](bugs/observe-and-check-mishandle-batches.md) |
| | [Old reports that came after a renewal woke no prover](bugs/old-reports-after-a-renewal-woke-no-prover.md) |
| | [One `clear` by a busy authority makes every follower stale (C10)](bugs/one-clear-makes-followers-stale.md) |
| V2 | [One host could freeze a follower](bugs/one-host-could-freeze-a-follower.md) |
| O15 | [One version could replace every member](bugs/one-version-replaced-every-member.md) |
| F26, F28 | [`Received` lines were misread, or believed of strangers](bugs/received-lines-were-misread.md) |
| W6, H13, G4 | [Renewals beyond a quota were skipped for good](bugs/renewals-beyond-a-quota-were-skipped.md) |
| L130 e, U25 | [A holder took its copy too late to count with the others](bugs/a-holder-took-its-copy-too-late.md) |
| L130 e, U3 | [A starting node kept mail waiting for the list](bugs/a-starting-node-kept-mail-waiting-for-the-list.md) |
| L130 d1 | [An old list held down the pace of the mail that it waited for](bugs/an-old-list-held-the-pace-down.md) |
| L130 d2 | [A filling window slowed its node](bugs/a-filling-window-slowed-its-node.md) |
| part of L130 | [The survivors of an outage refused light mail as it ended](bugs/survivors-refused-light-mail.md) |
| L130 a1 and b | [A late listing ended the wait for its count](bugs/a-late-listing-ended-its-counts-wait.md) |
| L130 d | [Renewals fed on themselves](bugs/renewals-fed-on-themselves.md) |
| F20, F35 | [After a new authority, renewing a request ended its clearing](bugs/renewing-a-request-ended-a-clearing.md) |
| Y22 | [Reports that met after a cut and restarts listed nothing](bugs/restarts-in-a-cut-kept-saved-reports-apart.md) |
| L130 a2 | [Saved reports expired unlisted](bugs/saved-reports-expired-unlisted.md) |
| J3, J10, J7 | [A dropped member could not return, an approval outlasted an expulsion, and a crash forgot a check-in](bugs/seats-approvals-and-check-ins.md) |
| E12, E14, X4 | [Spammers were learnt as senders, and true senders were not](bugs/senders-were-seeded-wrongly.md) |
| X1, E26, E8 | [Shown text was taken for hidden, and other faults in what is spared](bugs/shown-text-was-taken-for-hidden.md) |
| X2 | [Validly signed mail with an odd header was marked](bugs/signed-mail-with-an-odd-header-was-marked.md) |
| E32 | [Stamped reports ended a refusal by claims](bugs/stamps-undid-a-refusal-by-claims.md) |
| O3, X5 | [Authorities with full disks showed a quorum, and SIGHUP ended one](bugs/stuck-authorities-showed-a-quorum.md) |
| V1 | [Two liars could get every honest witness banned](bugs/swapped-votes-got-honest-witnesses-banned.md) |
| C4, H17, H14, H5 | [The bar followed the versions that were at hand](bugs/the-bar-followed-the-versions-at-hand.md) |
| | [The checker dates claims by its own clock (U37)](bugs/the-checker-dates-claims-by-its-own-clock.md) |
| E27, X8 | [The export had a listing twice, and no SOA](bugs/the-export-had-a-listing-twice.md) |
| E10 | [The trap split a spam, and bounced it](bugs/the-trap-split-and-bounced-a-spam.md) |
| J23 | [Two reboots, with two of seven away, stopped all tallies](bugs/two-reboots-stopped-all-tallies.md) |
| | [Two tests pass only at their own moments (U46)](bugs/two-tests-pass-only-at-their-own-moments.md) |
| C1 | [Undoing one fingerprint took back requests for whole messages](bugs/undoing-a-fingerprint-took-back-messages.md) |
| F21, F33, F34 | [Undoing one file took back another with the same words](bugs/undoing-one-file-took-back-another.md) |
| V7 | [`verify` called a twin's copy saved](bugs/verify-called-a-twins-copy-saved.md) |
| E9, E22, E21, E20 | [Known, allowed and merely popular mail was reported as spam](bugs/wanted-mail-was-reported-as-spam.md) |
| E6, E24, E4, E18, E19, E34 | [`watch` named wanted mail, and omitted spam](bugs/watch-named-the-wrong-copies.md) |
| F5, F6, F8 | [`watch` omitted copies around a clearing, or behind a slow reader](bugs/watch-omits-copies-around-a-clearing.md) |
| A1 | [Two liars kept any peers stale, with short messages that honest peers carried](bugs/carried-messages-made-peers-stale.md) |
| A2 | [One lying mate froze a member with Summaries](bugs/summaries-froze-a-member.md) |
| A3 | [Two lying hosts stopped a follower's rotation](bugs/liars-stopped-a-followers-rotation.md) |
| A4, P15 | [A follower or a wiped node was current while it lacked the list](bugs/a-new-node-was-current-without-the-list.md) |
| A7, S11 | [Tallies and receipts passed under another roster version](bugs/signatures-replayed-under-another-roster.md) |
| A8 | [Lying jurors froze an honest juror with repeated entries](bugs/repeated-entries-froze-a-juror.md) |
| A9 | [One liar spoiled a receipt for offline checking](bugs/receipt-fails-offline.md) |
| A10, P9 | [A jury that listed nothing kept peers current](bugs/a-jury-that-listed-nothing-kept-peers-current.md) |
| A11 | [Hoarded updates made every peer stale for 40 s](bugs/hoarded-updates-made-peers-stale.md) |
| A12 | [Liars kept a real item off the list by claiming it](bugs/liars-lent-an-item-their-loudness.md) |
| A14, K8 | [Receipts of 2 MiB filled a holder's disk](bugs/huge-receipts-fill-a-disk.md) |
| A15 | [A third could forge a certificate that `verify` accepted](bugs/a-jury-of-the-future-passed-verify.md) |
| A16 | [Liars kept a count at 4](bugs/liars-kept-a-count-at-four.md) |
| A17 | [A peer that knew its clock was slow denied listed items](bugs/a-slow-clock-denied-listed-items.md) |
| A18 | [A retired source went on listing for three epochs](bugs/a-retired-source-went-on-listing.md) |
| A20 | [A late checkpoint hid a stall for good](bugs/a-late-checkpoint-hid-a-stall.md) |
| A22 | [Updates that were about to expire made every peer stale](bugs/expiring-updates-made-peers-stale.md) |
| A23 | [Liars outbid an item's holders, and it was denied](bugs/liars-outbid-an-items-holders.md) |
| A24 | [Names that were loud at only some jurors made every peer stale](bugs/names-loud-at-some-jurors-made-all-stale.md) |
| A25 | [The certificate of a doubted item was denied, and not as stale](bugs/a-doubted-certificate-was-denied.md) |
| A26 | [Short pauses hid a long one](bugs/short-pauses-hid-a-long-one.md) |
| A27 | [Both halves of a split denied each other's listings](bugs/both-halves-of-a-split-denied-each-others-listings.md) |
| A29, A35 | [The halves of a split that was chosen from the roster denied each other's listings](bugs/the-halves-of-a-chosen-split-deny-each-others-listings.md) |
| A40, P40 | [One liar can raise the census](bugs/one-liar-raises-the-census.md) |
| A61 to A66 | [Liars disturbed the gathering of votes for heads](bugs/liars-disturbed-the-gathering-of-votes.md) |
| A67 | [A report skipped one member of a small home](bugs/a-report-skipped-one-member-of-a-small-home.md) |
| A111 | [Dawdlers multiplied updates on full machines](bugs/dawdlers-multiplied-updates.md) |
| A120 | [Flooders who claimed an item first buried it](bugs/flooders-who-claimed-first-buried-an-item.md) |
| D1, S13 | [`wait=saved` said `saved` of a report that no member had](bugs/saved-without-receipts.md) |
| D2 | [Lying neighbours made a node stale with TLS KeyUpdate records](bugs/key-updates.md) |
| D4 | [One failed write of a roster lost reports that were on disk, and saved](bugs/roster-write-loses-reports.md) |
| D5 | [A member that booted with an old clock discarded its mail, with 200](bugs/old-clock-discards-mail.md) |
| D6 | [A passing read error deleted remembered listings](bugs/read-error-forgets-listings.md) |
| D7 | [One slow member kept a follower from ever starting](bugs/slow-member-stops-a-follower.md) |
| D9 | [While the disk hung, calls never ended, and lookups were then refused](bugs/hung-disk-holds-calls.md) |
| D10 | [Lookups waited for the disk](bugs/lookups-wait-for-the-disk.md) |
| D11 | [With a clock at 1970, every item was remembered](bugs/1970-remembers-everything.md) |
| D12 | [`/v1/popular` refused its own `next`](bugs/popular-refuses-its-next.md) |
| | [A power cut cleared a log file that was left half written](bugs/a-half-written-file-was-cleared.md) |
| | [Twelve paused ranks stopped all listing](bugs/twelve-paused-ranks-stopped-listing.md) |
| D13, K10 | [After a failed sync, the log took unwritten records for durable](bugs/failed-sync-taken-for-durable.md) |
| D14 | [A log from another network was believed](bugs/another-networks-log.md) |
| D15 | [A slow disk cleared remembered mail, and taught its sender](bugs/a-slow-disk-cleared-remembered-mail.md) |
| D16 | [Another peer's data made a report seem saved](bugs/another-peers-data.md) |
| D17 | [One unreadable sector in the log kept a node from starting](bugs/a-bad-sector-stopped-a-start.md) |
| D18 | [A node that knew that its disk had failed denied listed items](bugs/a-failed-disk-denied-listed-items.md) |
| D19 | [An unreadable `authorities.json` stopped a node](bugs/unreadable-contacts-stopped-a-node.md) |
| D20 | [`doctor` passed a node that refuses its data](bugs/doctor-passed-cloned-data.md) |
| D21 | [`verify` called a true receipt of protocol 2 false](bugs/an-old-receipt-was-called-false.md) |
| D31 | [A fetch of missed listings ended while some were undecided](bugs/a-fetch-of-listings-ended-undecided.md) |
| D32 | [Members signed pages that lacked notes which they had](bugs/members-denied-notes-that-they-had.md) |
| D33 | [One slow liar stretched a fetch of missed listings to hours](bugs/a-slow-liar-stretched-a-fetch.md) |
| D34 | [A damaged file of past listings was never fetched again](bugs/a-damaged-file-of-listings-was-not-fetched.md) |
| D35 | [`keygen` still overwrote three kinds of settings](bugs/keygen-overwrote-other-settings.md) |
| D40 | [A packaged follower that joined never counted, and could not restart](bugs/a-follower-that-joined-never-counted.md) |
| D41 | [`join` could not always be given again, as its help says](bugs/join-could-not-be-given-again.md) |
| D47, D48 | [A change of policy kept nodes and milters from starting](bugs/a-change-of-policy-kept-programs-from-starting.md) |
| D49 | [While the disk hung, a long poll was not told that the node was stale](bugs/a-long-poll-was-not-told-of-staleness.md) |
| D50, D51 | [`check` waited for the status, and lost the second scheme's staleness](bugs/check-waited-for-the-status.md) |
| D52 | [`move` left `listen` on the old port](bugs/move-left-listen-on-the-old-port.md) |
| D53 | [A missing key was blamed on the network](bugs/a-missing-key-was-blamed-on-the-network.md) |
| D54 | [In a cut, waits for receipts crowded out the milter's mail](bugs/waits-for-receipts-crowded-out-mail.md) |
| D55, D57 | [A client that shut its sending side got 503](bugs/a-half-closed-client-got-503.md) |
| D56 | [A large batch of claims never got through](bugs/a-large-batch-never-got-through.md) |
| D58 | [Some answers mixed two moments](bugs/some-answers-mix-two-moments.md) |
| D60 | [A listing that lapsed during a doubt was never remembered](bugs/a-listing-lapsed-in-a-doubt.md) |
| D61 | [A listing that expired between two polls was denied](bugs/a-listing-expired-between-two-polls.md) |
| D63 | [A file of past listings that went bad in use, or was deleted, was never fetched again](bugs/a-deleted-file-of-listings-was-not-fetched.md) |
| D64 | [A gateway lost the mail that came while its node was paused](bugs/a-gateway-lost-mail-in-a-pause.md) |
| D70 | [A juror with a full disk voted, forgot, and vouched](bugs/a-juror-with-a-full-disk-voted.md) |
| D71, D86 | [A passing read error lost accepted mail](bugs/a-passing-read-error-lost-accepted-mail.md) |
| D72 | [With one of three members down, a returned node's mail was stale for a week](bugs/one-of-three-away-kept-mail-stale.md) |
| D73 | [A file of past listings that rotted while it was open gave wrong answers](bugs/an-open-file-of-listings-rotted-unseen.md) |
| D74, D87 | [A gateway's waiting mail was sent in one burst, and what was refused was dropped](bugs/a-gateways-waiting-mail-was-sent-in-a-burst.md) |
| D75 | [A request that spanned a pause was refused for a slow disk](bugs/a-pause-was-taken-for-a-slow-disk.md) |
| D76 | [Peers never found a lone authority that had moved](bugs/a-lone-authority-that-moved-was-lost.md) |
| D77 | [An authority's new folder, given its old key, voted at once](bugs/a-new-folder-with-an-old-key-voted-at-once.md) |
| D78 | [A newcomer discarded stamps of its first epoch that came just before it](bugs/a-newcomer-discarded-its-first-stamps.md) |
| D79 | [Past listings were asked of members whose version had not begun](bugs/newcomers-were-asked-before-their-time.md) |
| D80 | [`doctor` missed three faults, and made one up](bugs/doctor-missed-three-faults.md) |
| D81 | [Three texts misled an operator](bugs/three-texts-misled.md) |
| D83 | [`join --address` raced a running node's return, and reported success](bugs/join-raced-a-running-nodes-return.md) |
| D90 | [A gateway's full queue dropped keys without a word](bugs/a-gateways-full-queue-was-silent.md) |
| D91 | [Liars stretched the fetch that mail waits for](bugs/liars-stretch-the-fetch-that-mail-waits-for.md) |
| D92, D93 | [A gateway lost mail after a pause, if its node had no epoch or served another gateway too](bugs/a-gateway-overran-a-node-with-no-epoch.md) |
| D94 | [A pause of over two minutes closed connections with mail in them](bugs/a-long-pause-closed-connections-with-mail-in-them.md) |
| D95, D96 | [`doctor` and `authority status` named the wrong cure](bugs/two-tools-named-the-wrong-cure.md) |
| D97 | [A member that could not check in was dropped with no warning](bugs/a-member-that-could-not-check-in-had-no-warning.md) |
| D98 | [Three more texts misled an operator](bugs/three-more-texts-misled-an-operator.md) |
| K1, A5, S7, P4, P10 | [Liars chose a tally's count](bugs/liars-chose-a-tallys-count.md) |
| K5 | [Liars chose their claims' tickets, and proved any count](bugs/liars-chose-their-tickets.md) |
| K11 | [A tally hid saved reports, as questions took no detours](bugs/questions-took-no-detours.md) |
| K12 | [Junk that was mailed to honest relays buried real campaigns](bugs/mailed-junk-buried-real-campaigns.md) |
| K13, K14 | [Members that lacked nothing were not ready for five epochs](bugs/members-were-not-ready-for-five-epochs.md) |
| K15 | [A hot item had no tally](bugs/a-hot-item-had-no-tally.md) |
| K21 | [A node forgot a listing that it had shown, after a pause](bugs/a-paused-node-forgot-a-listing.md) |
| K30 | [A line that was being appended stopped an addition to the allow list](bugs/a-half-written-line-stopped-an-addition.md) |
| K36, K37 | [A claim taken after a restart in a cut left no report](bugs/a-claim-taken-in-a-cut-left-no-report.md) |
| K38 | [Unsigned claims were kept for ever, and answered as the present epoch's](bugs/expired-claims-were-kept-and-misdated.md) |
| K39 | [A node denied a saved report in the last seconds of its life](bugs/a-report-expired-before-its-epoch-did.md) |
| L1 | [Lying jurors had 30 empty updates certified a second](bugs/liars-had-empty-updates-certified.md) |
| L2, P13 | [A slow peer wasted its catching up](bugs/a-slow-peer-wasted-its-catching-up.md) |
| L3 | [Late batches multiplied, and the network stayed down](bugs/late-batches-multiplied.md) |
| L4 | [After ten times the capacity, new mail waited behind the old](bugs/new-mail-waits-after-an-overload.md) |
| L10 | [A small flood kept a campaign of large relays from being proved](bugs/a-flood-hid-large-relays-campaigns.md) |
| L11, L12 | [Liars filled the memory that was left for honest holders](bugs/liars-filled-the-memory-that-was-left.md) |
| L13 | [The stand-by jury ignored offers of a choice](bugs/the-stand-by-ignored-choices.md) |
| L14 | [Liars' questions kept every honest member from signing a count](bugs/liars-questions-stopped-every-count.md) |
| L15 | [A full line was filled with repeats](bugs/a-full-line-was-filled-with-repeats.md) |
| L16 | [Slow peers went stale while they worked on a flood](bugs/slow-peers-went-stale-over-a-flood.md) |
| L17 | [False votes made a slow proposer stale](bugs/false-votes-made-a-slow-proposer-stale.md) |
| L30 | [A reset link made a peer stale](bugs/a-reset-link-made-a-peer-stale.md) |
| L31 | [A member that was stopping signed a page with no notes](bugs/a-stopping-member-denied-its-notes.md) |
| L32 | [A fast liar stretched a fetch of missed listings](bugs/a-fast-liar-stretched-a-fetch.md) |
| L33 | [Liars or strangers kept a node that had been away stale of all unlisted mail](bugs/liars-kept-a-returned-nodes-mail-stale.md) |
| L40, L41 | [A congested holder's reports did not reach a fallback in time](bugs/a-congested-holder-did-not-follow-its-keepers.md) |
| L42 | [A recount that was put off held up larger ones, and the next epoch's entry](bugs/a-recount-that-was-put-off-held-up-more.md) |
| L43 | [A later restart excused stale peers in the checker](bugs/a-later-restart-excused-stale-peers.md) |
| L44 | [The old regression seeds guarded nothing](bugs/old-seeds-guarded-nothing.md) |
| L45 | [Batches kept a slow disk behind](bugs/batches-kept-a-slow-disk-behind.md) |
| L46 | [A seed with a restart did not replay exactly](bugs/a-seed-with-a-restart-did-not-replay.md) |
| L47 | [A long list took over ten seconds to fetch](bugs/a-long-list-took-over-ten-seconds-to-fetch.md) |
| L48 | [A member put last what its mates left to it](bugs/a-member-dropped-what-its-mates-left-to-it.md) |
| L53 | [The lab's checker counted a holder that had just been wiped](bugs/the-checker-counted-a-wiped-holder.md) |
| L60 | [Writing a new roster stopped the ticks, and so made nodes stale](bugs/writing-a-roster-stopped-the-ticks.md) |
| L61 | [After a second pause a node asked nobody, and stayed stale](bugs/a-second-pause-left-a-node-waiting.md) |
| L70 | [The growth test failed in CI while other heavy tests ran](bugs/the-growth-test-failed-in-ci.md) |
| L100 | [A tick waited for a line of the log](bugs/a-tick-waited-for-the-log.md) |
| L110 | [Heads multiplied on starved machines](bugs/heads-multiplied-on-starved-machines.md) |
| L111 | [A proposer starves on a full machine](bugs/a-proposer-starves-on-a-full-machine.md) |
| M1 | [The program decoded each body twice](bugs/bodies-decoded-twice.md) |
| M2 | [Behind Exim, any text could pass as a known sender's](bugs/exim-long-header-forgery.md) |
| M3 | [Any sender could match `recipient abuse@*`](bugs/recipient-entry-matched-by-anyone.md) |
| M4 | [The guide's `header_checks` line altered bodies](bugs/header-checks-altered-bodies.md) |
| M5 | [Exim and SpamAssassin hung on large mail while the milter was frozen](bugs/filters-hung-on-frozen-milter.md) |
| M6 | [A stranger passed for loopback on the UDP ports](bugs/stranger-passed-for-loopback.md) |
| M7 | [Keys depended on attachments](bugs/keys-from-attachments.md) |
| M8 | [A known sender with an odd From was taken as unsigned](bugs/odd-from-taken-as-unsigned.md) |
| M9 | [Checking a signature took 13 times the message's size](bugs/signature-took-much-memory.md) |
| M10 | [Seeding made a domain known that had been silent for years](bugs/seeding-revived-silent-domains.md) |
| M11 | [Seeding learnt from mail that was marked through SpamAssassin](bugs/seeding-learnt-from-marked-mail.md) |
| M12 | [An edit of the allow list that once failed to be read was never read](bugs/allow-list-edit-never-read.md) |
| M13 | ["Allow sender" lost lines, and made a private list public](bugs/allow-sender-lost-lines.md) |
| M14 | [A second Subject left a message aligned](bugs/second-subject-stayed-aligned.md) |
| M15 | [A subject that was never signed passed as the signer's](bugs/unsigned-subject.md) |
| M17 | [Behind Exim, a long envelope kept a message from being counted or marked](bugs/exim-long-envelope.md) |
| M18 | [Behind SpamAssassin, any sender could match a `client` entry](bugs/client-entry-matched-by-anyone.md) |
| M19 | [Allowed mail was rejected long after the edit that allowed it](bugs/allow-list-read-only-when-asked.md) |
| M20 | [Behind Postfix and Rspamd, a known sender's mail was marked](bugs/rspamd-broke-signatures.md) |
| M21 | [Unrelated letters with a sloppy `Content-Type` shared keys](bugs/sloppy-mime-joined-letters.md) |
| M22 | [After a short outage, nothing was counted or flagged through Unbound for twelve minutes](bugs/unbound-gave-up-on-the-node.md) |
| M23, M24, M25 | [MIME's framing still made keys, and its first fix had two faults](bugs/mime-framing-made-keys.md) |
| M26, M41 | [Chinese names in links and addresses reached keys](bugs/names-in-links-reached-keys.md) |
| M27 | [Behind spamass-milter, a HELO matched a `client` entry](bugs/a-helo-matched-a-client-entry.md) |
| M28 | [A hidden element with no end tag hid the whole text](bugs/a-hidden-element-hid-the-rest.md) |
| M29 | [A known sender that signs `Return-Path` was marked](bugs/a-signed-return-path-was-dropped.md) |
| M30, M31, M42 | [A slow rewrite emptied the allow list, and some replacements were never read](bugs/a-rewrite-emptied-the-allow-list.md) |
| M32, M40 | [Mail that came during a pause was counted in the epoch of waking](bugs/old-mail-counted-on-waking.md) |
| M33 | [The milter reported authenticated users' mail](bugs/own-users-mail-was-reported.md) |
| M50, M52, M58 | [A letter was keyed as the message that it forwarded, and an unseen field hid spam](bugs/a-letter-was-keyed-as-what-it-forwarded.md) |
| M51, M55, M57 | [One address dropped a whole Chinese paragraph, and the search for links was slow](bugs/an-address-dropped-a-paragraph.md) |
| M53, M56 | [A paused milter reported old mail in the epoch of waking](bugs/a-paused-milter-reported-old-mail.md) |
| M54 | [A typo brought back an allow entry that was revoked](bugs/a-typo-brought-back-a-revoked-entry.md) |
| M60 | [What a mail program writes gave unrelated letters a key in common](bugs/a-mail-programs-words-joined-letters.md) |
| M61 | [A valid signature failed if it had a copy of the subject](bugs/a-copied-field-broke-a-signature.md) |
| M62 | [In a network of both schemes, a campaign was split between them](bugs/two-schemes-split-a-campaign.md) |
| M63 | [Some shapes of mail took ten times the stated time to key](bugs/some-shapes-were-slow-to-key.md) |
| M64, M65 | [A short note had the keys of a forward, and a boundary was taken for a ruled line](bugs/ruled-lines-were-misread.md) |
| M66 | [Letters were keyed by their footer alone](bugs/letters-were-keyed-by-a-footer.md) |
| M67, M68, M69 | [A known sender was marked for its domain's letters, or for a field that the server removed](bugs/more-valid-signatures-were-refused.md) |
| M70 | [One unsigned message in an mbox made any domain known](bugs/one-message-seeded-a-known-sender.md) |
| M74, M75 | [Behind spamass-milter a known sender was marked, and a forged answer stayed](bugs/spamass-milter-broke-signatures.md) |
| M76, M77, M78 | [The bare postmaster was not allowed, allowed spam was learnt, and wildcards were slow](bugs/small-faults-of-the-allow-list.md) |
| M80, M81, M82 | [A gateway's banner made all of a letter's keys](bugs/a-banner-made-all-of-a-letters-keys.md) |
| M83 | [A banner that was all of the HTML alternative joined letters](bugs/a-banner-as-the-html-alternative-joins-letters.md) |
| M84 | [Unrelated Vietnamese letters shared a key](bugs/vietnamese-letters-shared-a-key.md) |
| M85 | [The layout of a signature or a thread joined typed letters](bugs/a-signatures-layout-joined-letters.md) |
| M86, M87 | [Polite phrases, or one line of footer, joined short letters](bugs/stock-lines-joined-short-letters.md) |
| M89 | [The scan port marked a known sender's mail that began with an mbox's line](bugs/the-scan-port-took-a-mailbox-line-for-a-field.md) |
| M90 | [The DNS list counted and flagged the digest of empty mail](bugs/the-dns-list-flagged-empty-mail.md) |
| M91, M92 | [Seeding learnt from mail that Thunderbird had deleted, and took some of its files for one message](bugs/seeding-misread-thunderbirds-mbox.md) |
| M93 | [Behind Exim, the recipes for Rspamd and SpamAssassin marked a known sender, and let a forged header pass](bugs/exim-undid-the-filters-recipes.md) |
| M94 | [A known sender was marked while its DNS worked](bugs/a-known-sender-was-marked-while-its-dns-worked.md) |
| M95 | [A short note was keyed by the disclaimer or the message below it](bugs/a-note-was-keyed-by-what-followed-a-rule.md) |
| M96, M99, M114 | [The layout of a web form joined different people's enquiries](bugs/a-web-forms-layout-joined-enquiries.md) |
| M97, M98 | [Readers saw the ninth Bcc line, and all later ones](bugs/readers-saw-the-ninth-bcc.md) |
| M100, M101, M108 | [Pictures with a few words had no key](bugs/pictures-with-a-few-words-had-no-key.md) |
| M102, M109 | [A letter above a rule was still keyed by its disclaimer](bugs/only-the-first-rule-kept-letters-apart.md) |
| M103, M104 | [A footer and one common word made a key](bugs/a-footer-and-one-common-word-made-a-key.md) |
| M105 | [An error for a repeated query beat the first one's key](bugs/a-second-querys-error-beat-the-key.md) |
| M106 | [The scan port kept an mbox's first line if it named no sender](bugs/an-mbox-line-without-a-sender-was-kept.md) |
| M107 | [A test's stopped milter was hung up on](bugs/a-stopped-milter-was-hung-up-on.md) |
| M111, M112, M115, M116 | [A letter between two rules was keyed by its banner and footer, and a mail merge there had no common key](bugs/a-letter-between-two-rules-was-keyed-by-its-ends.md) |
| M113 | [A known sender's mail starved a gateway's waiting mail](bugs/known-senders-starved-a-gateways-waiting-mail.md) |
| M131 | [A local user could write our header](bugs/a-local-user-could-write-our-header.md) |
| M161, M162 | [An idle allow entry stopped the node, and a planted message taught a sender](saved-files.md) |
| M170 | [`watch` passed over some copies that had gone unmarked](bugs/watch-passed-over-copies-of-what-it-had-told.md) |
| N16 | [Pyzor's `report` said OK before the sighting was on disk](bugs/pyzor-report-before-disk.md) |
| N19 | [A receipt or certificate could not be verified once its roster was gone](bugs/evidence-outlived-its-roster.md) |
| N28 | [One count was over 25% out at the end of each `failures` run](bugs/a-slices-count-looked-wrong.md) |
| N29, N81 | [A flood kept a large relay from reporting](bugs/a-flood-kept-a-large-relay-from-reporting.md) |
| N44 | [Thin lines go stale under a flood, and are slow to recover from a split](bugs/thin-lines-go-stale-under-a-flood.md) |
| N45, N80 | [The default sizes were too small for real mail's three keys](bugs/default-sizes-and-three-keys.md) |
| N47 | [Lying mates made a member hold gigabytes](bugs/liars-filled-a-members-memory.md) |
| N53 | [A node of the largest network missed its memory target](bugs/the-largest-node-misses-its-memory-target.md) |
| N55 | [The default quota let one authority admit over a third](bugs/quota-over-a-third.md) |
| N59 | [A peer that had missed three versions stayed out](bugs/a-peer-that-missed-versions-stayed-out.md) |
| N68 | [Any sender could make claims through a relay's resolver](bugs/sightings-through-a-resolver.md) |
| N82 | [Claims that came while a running node's clock was wrong never counted](bugs/a-running-node-refused-claims-under-a-wrong-clock.md) |
| N83 | [A repeat was batched at every turn](bugs/a-repeat-is-batched-at-every-turn.md) |
| N84 | [A short stall hurried no round](bugs/a-short-stall-hurries-no-round.md) |
| N100 | [Listings in no summary were not fetched](bugs/listings-in-no-summary-are-not-fetched.md) |
| N111 | [In a short epoch, a recount had no time to fail](bugs/a-recount-had-no-time-to-fail.md) |
| P2 | [Holders were saved at different fallbacks, and the item was never listed](bugs/holders-were-saved-at-different-fallbacks.md) |
| P3 | [A report saved at a fallback was never counted if its holder crashed](bugs/a-report-at-a-fallback-died-with-its-holder.md) |
| P14 | [A tally that hardly anyone answered was not stale](bugs/unanswered-tally-not-stale.md) |
| P17, A21 | [A new jury gave a stall a fresh start](bugs/a-new-jury-gave-a-stall-a-fresh-start.md) |
| P19 | [A twin saved a report that it never passed home](bugs/a-twin-saved-what-it-never-passed-home.md) |
| P23, P24, P27 | [After an outage, a home that came back from backups gave a tally of 0](bugs/a-home-from-backups-gave-a-low-tally.md) |
| P26 | [A twin pledged more reports than it passed home](bugs/a-twin-pledged-more-than-it-passed-home.md) |
| P28 | [For a moment between a doubt and gaps, a node denied listed items](bugs/a-doubt-ended-before-the-gaps-were-shown.md) |
| P29 | [Under steady restarts, too many nodes were stale at once](bugs/restarts-in-churn-kept-a-count-from-enough-nodes.md) |
| P30 | [Just after a heal, a member signed a count without a saved report](bugs/a-member-took-late-answers-for-fetched.md) |
| P31 | [After a cut, a congested holder put off its retries again](bugs/an-old-list-put-off-a-holders-retries.md) |
| P32 | [A peer that had been outvoted could believe its list before it was synced](bugs/an-outvoted-peer-believed-its-list-before-a-sync.md) |
| P36 | [A follower denied a listing while all its hosts said `stale`](bugs/a-follower-denied-what-its-hosts-doubted.md) |
| P38, P39 | [A second outage did not renew a doubt](bugs/a-second-outage-did-not-renew-a-doubt.md) |
| P60 | [A source that stamps first buries an item](bugs/a-source-that-stamps-first-buries-an-item.md) |
| P61, P64 | [A higher count made a popular item only reported](bugs/a-higher-count-made-a-popular-item-reported.md) |
| P62 | [The only stamp of a second source lowered a count](bugs/a-second-sources-only-stamp-lowered-a-count.md) |
| P63 | [A denial named a bare head](bugs/a-denial-named-a-bare-head.md) |
| P65 | [A late roster made popular what only liars had claimed](bugs/a-late-roster-made-liars-claims-popular.md) |
| P67 | [Honest mail gave way to a flood](bugs/honest-mail-gave-way-to-a-flood.md) |
| P68 | [A resumed machine denied on an old head](bugs/a-resumed-machine-denied-on-an-old-head.md) |
| R1 | [One lying authority of four stopped every version](bugs/hidden-lock-stopped-every-version.md) |
| R2 | [A stranger filled an authority's memory with TLS certificates](bugs/certificates-filled-an-authority.md) |
| R3 | [A draft could hide a number that crashed every node for good](bugs/a-draft-hid-a-fatal-number.md) |
| R4 | [A lying authority put a shell command into honest invitations](bugs/shell-command-in-invitations.md) |
| R5 | [Authorities voted without their records](bugs/authorities-voted-without-records.md) |
| R6 | [A liar shook off the votes to expel it](bugs/rekey-shook-off-expulsion.md) |
| R7, K20 | [A peer that was removed offline returned with no invitation](bugs/removed-peer-returned.md) |
| R8 | [A lying authority exceeded the quota](bugs/quota-exceeded.md) |
| R9 | [A lying authority filled the others' memory](bugs/state-filled-an-authority.md) |
| R10 | [Lowering `absence` dropped most honest peers](bugs/lower-absence-dropped-peers.md) |
| R11 | [One wrong reading of the clock silenced an authority](bugs/clock-silenced-an-authority.md) |
| R13 | [One lying authority could give a newcomer a false roster](bugs/one-authority-gave-a-false-roster.md) |
| R14 | [One lying authority chose a newcomer's address](bugs/one-authority-chose-the-address.md) |
| R18 | [A liar kept a dropped peer from returning](bugs/copied-keys-kept-a-peer-out.md) |
| R20 | [A peer that joined offline was dropped while it ran](bugs/an-offline-joiner-was-dropped.md) |
| R21, D8 | [Damaged or half-made folders that giving the command again did not mend](bugs/folders-that-no-command-mends.md) |
| R22 | [Chosen thresholds were forgotten](bugs/chosen-thresholds-were-forgotten.md) |
| R23 | [One slow member kept a returning peer from the rosters for five minutes](bugs/a-slow-member-kept-a-peer-from-the-rosters.md) |
| R24 | [A follower with an old folder could be given an old or a forged history](bugs/an-old-follower-ignored-its-argument.md) |
| R25 | [Authorities that were behind bore out a false roster](bugs/authorities-that-were-behind-bore-out-a-forgery.md) |
| R40 | [A lying authority kept the votes to remove it from meeting](bugs/a-liar-hurried-versions-past-an-authority.md) |
| R41 | [A network that had lost peers could admit no more](bugs/a-network-could-not-grow-again.md) |
| R42 | [One failed read kept an authority out of a whole version](bugs/a-read-error-silenced-an-authority.md) |
| R50 | [A damaged `authorities.json` stopped a node, and `install` did not mend it](bugs/damaged-contacts-stopped-a-node.md) |
| R51 | [The guide described an upgrade that cannot be made](bugs/the-guide-promised-an-upgrade.md) |
| R52 | [Dropped peers that came back ran a second network, and denied listed items](bugs/dropped-peers-ran-a-second-network.md) |
| R53 | [`move` and `keygen` undid an operator's settings](bugs/move-undid-settings.md) |
| R54 | [Authorities that replaced all the others could not find each other](bugs/new-authorities-could-not-find-each-other.md) |
| R55 | [A dropped peer was told that it had left, and then came back](bugs/a-dropped-peer-was-told-it-had-left.md) |
| R56 | [With no `/dev/shm`, an authority's memo could be on its disk](bugs/the-memo-could-be-on-the-disk.md) |
| R70, R71 | [A full disk filled an authority's log, and kept it from starting](bugs/a-full-disk-kept-an-authority-down.md) |
| R72 | [A jury of any size was accepted with no word of its risk](bugs/a-tiny-jury-was-accepted-in-silence.md) |
| R73 | [Where epochs are short, authorities with slow disks never made a version](bugs/authorities-with-slow-disks-never-made-a-version.md) |
| R80, R89 | [Authorities that were all restored from backups signed a second roster](bugs/restored-authorities-vouched-for-each-other.md) |
| R81 | [A restored key passed for a new one, so wiped founders denied listed items](bugs/a-restored-key-passed-for-a-new-one.md) |
| R82 | [`sudo tallyfold install` left folders that the node could not write in](bugs/sudo-left-folders-that-the-node-could-not-write.md) |
| R83, R84 | [A follower accepted a roster and kept it to itself, and missed one that changed all keys](bugs/a-follower-accepted-a-roster-and-kept-it-to-itself.md) |
| R85 | [`leave` blamed a full disk on the authorities](bugs/a-full-disk-was-blamed-on-the-authorities.md) |
| R86, R87 | [The guide's milter steps undid each other, and one printed vote ended the network](bugs/the-guides-steps-undid-each-other.md) |
| R88 | [A dropped peer that came back at a new address was put back at the old one](bugs/a-dropped-peer-was-put-back-at-its-old-address.md) |
| R90 | [An authority's backup by hard links passed for the original](bugs/a-backup-by-hard-links-passed-for-the-original.md) |
| R91, R95 | [A memo that root had written stood in the service's way until a reboot](bugs/roots-memo-stood-in-the-services-way.md) |
| R92 | [Root gave a new key to whoever owned the folder above](bugs/root-gave-a-new-key-to-whoever-owned-the-folder-above.md) |
| R93 | [Each vote waited for the disk four or six times, and slow disks made no version](bugs/each-vote-waited-for-the-disk-six-times.md) |
| R94 | [Authorities that were restored with no votes vouched for each other](bugs/authorities-restored-with-no-votes-vouched-for-each-other.md) |
| R96, R98 | [Two kills in a row made an authority take itself for a copy](bugs/two-kills-made-an-authority-seem-a-copy.md) |
| R111 | [An exodus took two versions to drop](bugs/an-exodus-took-two-versions.md) |
| S2 | [A stranded holder's saved report was never counted](bugs/a-stranded-holder-was-never-counted.md) |
| S3, P6 | [Holders did not meet when a home failed](bugs/holders-did-not-meet-when-a-home-failed.md) |
| S6 | [A busy relay with late ticks never sent the end of an epoch](bugs/late-ticks-held-a-relays-reports-back.md) |
| S8 | [Flapping links, or much mail, stopped all of a holder's retries](bugs/probes-starved-retries.md) |
| S9 | [Three liars emptied a tally](bugs/long-answers-emptied-a-tally.md) |
| S10, R15 | [A saved report stopped counting at a roster change if its holder was down](bugs/saved-report-dropped-at-roster-change.md) |
| S12 | [A clock that was fast for one tick dropped all pending reports](bugs/a-fast-clock-dropped-pending-reports.md) |
| S14 | [A restarted member kept a saved report to itself](bugs/a-restarted-member-kept-a-report-to-itself.md) |
| S15 | [Liars used up a large relay's rounds](bugs/liars-used-up-a-relays-rounds.md) |
| S20 | [A relay that was cut off across two roster versions lost the mail that it had accepted](bugs/mail-taken-across-missed-versions-was-lost.md) |
| S21 | [A node that started with old rosters skipped most of its log](bugs/a-log-was-skipped-for-want-of-its-roster.md) |
| S22 | [A leaver's saved reports of its last epoch stopped counting](bugs/a-leavers-saved-reports-stopped-counting.md) |
| S23 | [Nine roster versions that came late wiped every saved report](bugs/nine-late-versions-wiped-saved-reports.md) |
| S24, S25 | [A twin's receipt did not say what it would pass home](bugs/a-twins-receipt-did-not-say-what-it-would-pass-home.md) |
| S26, S10 | [A drawn claim was not counted with a newcomer's](bugs/a-leavers-drawn-claim-met-no-newcomers.md) |
| S30 | [A stamp that crossed a roster change did not count in its own epoch](bugs/a-late-stamp-missed-the-old-version.md) |
| S31 | [Drawn claims did not meet after a version that spread late](bugs/drawn-claims-did-not-meet-after-a-late-version.md) |
| S32 | [Drawn claims did not meet after two versions that spread late together](bugs/drawn-claims-did-not-meet-after-two-late-versions.md) |
| S40, S41 | [Forgeries that were taken on trust misled the prover](bugs/forgeries-misled-the-prover.md) |
| T1 | [`make test-growth` failed on two cores](bugs/growth-tests-filled-two-cores.md) |
| T2 | [A follower could not become a member by the guide's steps](bugs/a-follower-could-not-join.md) |
| T3 | [Under umask 077 a gateway's milter could not start](bugs/the-umask-hid-the-rosters.md) |
| T4 | [CONTRIBUTING.md named files that do not exist, and `make fuzz` stopped early](bugs/contributing-named-missing-files.md) |
| T5 | [On busy cores `make test` starved its simulations](bugs/simulations-starved-on-busy-cores.md) |
| T10 | [Near a roster change, wiped members signed 0 for reports that they had saved](bugs/catching-up-under-one-version-ended-doubt-under-another.md) |
| T11 | [After an outage, a newcomer gave a count of 0 for saved reports](bugs/a-newcomer-counted-what-was-never-handed-over.md) |
| T12 | [A home that came back late from backups gave a tally of 0](bugs/a-late-home-took-an-expired-doubt-for-a-word.md) |
| T13 | [After an outage, the home under a late roster version gave a tally of 0](bugs/a-late-versions-home-gave-a-low-tally.md) |
| T14 | [On busy lines, one short restart made the whole network collapse](bugs/a-short-restart-collapsed-busy-lines.md) |
| T15 | [After a late version, a newcomer gave a count of 0 for saved reports](bugs/a-newcomer-counted-an-epoch-that-began-without-it.md) |
| T16 | [Where not all peers are neighbours, a late home from backups gave a tally of 0](bugs/peers-that-awaited-nobody-vouched-too-soon.md) |
| T17 | [A new home that was wiped before its first epoch signed 0 for drawn claims that it had saved](bugs/a-new-home-that-was-wiped-early-signed-low-counts.md) |
| T18, T20 | [A newcomer could not tell that its version had been late, and gave a count of 0](bugs/a-newcomer-could-not-tell-that-its-version-was-late.md) |
| T19, T28 | [A newcomer's drawn claim met none of two versions before](bugs/a-newcomers-claim-met-none-of-two-versions-before.md) |
| T21 | [A newcomer's saved report was left out of an epoch that its version had missed](bugs/a-late-versions-newcomer-was-left-out-of-a-tally.md) |
| T22, T23 | [A late version closed the old one too soon, and saved reports were lost](bugs/a-late-version-closed-the-old-one-too-soon.md) |
| T24 | [A change of source lost saved stamps of the new one](bugs/a-second-sources-stamp-was-taken-for-a-repeat.md) |
| T25, T42 | [After the threshold was raised, the old jury listed rare items](bugs/an-old-jury-listed-under-a-raised-threshold.md) |
| T33, T41 | [The old committees proved with reports that their jury refused](bugs/the-old-committees-proved-with-reports-that-their-jury-refused.md) |
| T50, T51 | [A member signed fewer than it had saved, and a question came too soon](bugs/a-member-signed-fewer-than-it-had-saved.md) |
| W10 to W15 | [Five ways through the counting window](bugs/five-ways-through-the-window.md) |
| W16 | [A stuffed shelf made restarts slow](bugs/a-stuffed-shelf-made-restarts-slow.md) |
| W17 | [Old reports cost their holders nothing](bugs/old-reports-cost-their-holders-nothing.md) |
| W20 | [A late report lists nothing](bugs/a-late-report-lists-nothing.md) |
| W21, W23 | [A long backlog was dropped unread](bugs/a-long-backlog-was-dropped-unread.md) |
| W22 | [A leaver's saved report was not handed over](bugs/a-leavers-report-was-not-handed-over.md) |
| S140 | [A report was called saved before its twin's copies had left](bugs/saved-before-the-twins-copies-left.md) |
| W1 to W3 | [Copies could leave after `saved`; a late tick starved the rest; a repeat waited for its sync](bugs/copies-could-leave-after-saved.md) |
| | [A clock that jumped made known senders strangers](bugs/clock-jump-forgot-senders.md) |
| | [A forkable quorum, an unchecked address, and a key that the node could not read](bugs/three-slips-in-signing-and-keys.md) |
| | [Hosted liars kept a node stale before any attack](bugs/hosted-liars-kept-a-node-stale.md) |
| | [A gateway kept its node's old id](bugs/gateway-kept-old-id.md) |
| | [An applicant could aim an authority's probe at its private network](bugs/a-probe-could-be-aimed-inward.md) |
| | [Another site's page could probe an API on a LAN address](bugs/other-sites-probe-the-api.md) |
| | [Strangers could crowd a neighbour's gossip out](bugs/guests-crowd-out-gossip.md) |
| | [Two answers came a moment too soon](bugs/two-answers-came-a-moment-too-soon.md) |
