# Journal

The journal has one file for each decision: the problem, the options with their numbers, the choice, and what went wrong. An entry says what we knew then, and is not brought up to date. This page says which conclusions still stand, and [the manual](../docs/README.md) describes today's product.
The testers and reviewers that entries name were models. Nobody outside the project has reviewed it.

## The twelve decisions that matter

Read them in this order. [The protocol's overview](../docs/protocol.md) explains the terms.

1. **[A jury decides a listing.](listing.md)** Liars hold about one committee in twenty, and can aim a fingerprint at it. So committees only gather evidence, and one large jury verifies it.
2. **[One protocol serves every size.](second-protocol.md)** The first was quick among 1,000 peers only by short cuts that a large network could not take.
3. **[`popular` means that liars alone could not have done it.](popular-and-reported.md)** Four liars can claim anything, and stamps were too hard to set up. So claims are the default, and a listing has two statuses.
4. **[A denial needs a signed head.](heads.md)** Inferring from neighbours that a list was whole failed in one case after another.
5. **[A listing is shown only when nobody can deny it,](the-lease.md)** which takes 8 or 16 s. So that spam does not pass meanwhile, [mail is scored at the certificate](scoring-at-the-certificate.md).
6. **[Reports move in one way: a cursor follows a log.](streams.md)** They had moved in ten, and confirmed mail was lost between those. [The switch](the-switch.md) says what that cost.
7. **[A tally needs members to state what they may have lost.](vouching.md)** Guessing that from their absences gave low tallies in nine ways.
8. **[The quietest holders go first.](fairness.md)** Liars can make true junk without end, but only under their own names.
9. **[A roster version begins by a handover, and not by the clock.](handover.md)** Otherwise two versions can be at work at once, and deny each other's listings.
10. **[Copies count together for up to a week.](counting-window.md)** A campaign whose copies came minutes apart was never listed.
11. **[Only a key of all the words marks a message.](one-key-that-marks.md)** Sampled keys marked short letters for their banners and footers, so they now only hint.
12. **[Those who did not write the code check it from outside.](outside.md)** They found thirteen faults after 10,000 simulations had passed.

For speed, begin with [where the time goes](where-the-time-goes.md). [Each bug](bugs/README.md) has a file of its own, and [`trials/`](trials) has the code of designs that lost.

## Reading older entries

| design | last seen at | what it was |
|---|---|---|
| the baseline | `9e44b6b` | A majority of an item's committee listed it |
| the first protocol | `3af02e5` | A jury, drawn by a threshold beacon, sampled the item's proof |
| the first counting plane | `546f15f5` | Today's jury and heads, but holders pushed reports to members, and repaired losses by probes, rounds and renewals |

The documents and raw results of each are in its commit: `git show 546f15f5:docs/protocol.md`. A figure in an entry is of the design of its day. Where an entry sends you to the manual for a timer or a rare case, read that page at `5c2b403c`, or at `255bbc7b` if the entry is about streams.

Entries on the first protocol say *lane* for path, *bundle* for batch, *editor* for proposer, *edition* for update and *pulse* for heartbeat. Entries on the first counting plane say *fallback* for the twin and the spares. Entries on vouching say *witness* for bystander.

## These stand

| Counting | |
|---|---|
| [streams](streams.md) | one store of reports, and cursors on links |
| [the-switch](the-switch.md) | what stopped the switch to streams twice, and which tests it changed |
| [shelves](shelves.md) | the store of reports: our own files against Pebble, what a crash leaves, and the importer |
| [event-time](event-time.md) | a report is true for ever, so a prover keeps no debts |
| [vouching](vouching.md) | when a tally may say that it lacks nothing |
| [the-end-of-a-hand-over](the-end-of-a-hand-over.md) | when a rebuilt member is ready, and when rows may be released |
| [resends](resends.md) | why a saved report is sent again, and what that costs |
| [rules-of-their-own-time](rules-of-their-own-time.md) | which rules and keys judge an old report |
| [old-cases-under-streams](old-cases-under-streams.md) | five cases with no test, tried again, and why two are no longer listed |
| [what-a-version-moves](what-a-version-moves.md) | why each version deals all seats anew, and how long shelves last |
| [an-even-hand-over](an-even-hand-over.md) | why a version's rows move at an even pace, and how no listing waits for them |
| [streams-across-machines](streams-across-machines.md) | up to 3,600 real nodes in three sites; why failures tip full machines over, and what did not mend that |
| [a-window-of-proofs](a-window-of-proofs.md) | on a full machine, provers send a backlog a little at a time, and in one order |
| [overload-in-streams](overload-in-streams.md) | what a peer refuses, at what pace it takes that later, and what goes first on a thin line |
| [junk](junk.md) | what a flood of claims costs, and the rations that bound it |
| [junk-on-thin-lines](junk-on-thin-lines.md) | why fast peers' floods made thin ones stale, and what yields now |
| [what-a-report-costs](what-a-report-costs.md) | cheaper rows, a twin that shares less, and the memory of the largest network |

| Listing | |
|---|---|
| [what-has-been-listed](what-has-been-listed.md) | notes of lapsed entries are refilled from the heads' summaries |
| [second-protocol](second-protocol.md) | why the first was replaced, and by what |
| [seed](seed.md) | dropping the beacon, and sizes that follow the roster |
| [popular-and-reported](popular-and-reported.md) | why claims are the default, with two statuses; and stamps need several sources |
| [proposers](proposers.md) | how a jury gets its work |
| [beat](beat.md) | one juror leads, and proposes once in 400 ms |
| [narrow-jury](narrow-jury.md) | half of a jury does its work, while it has votes to spare |
| [jurys-ceiling](jurys-ceiling.md) | a jury that begins narrow, and does no more in a stall; six faults of our own on the way |
| [one-certificate](one-certificate.md) | listings carry the pulse and ready recounts; the beat of several juries |
| [late-jury](late-jury.md) | why recounts failed first among 1,000 peers; retries that only offer |
| [recount-backlog](recount-backlog.md) | six reasons why counts were late after a cut; a first mend that lost items; what a certificate costs |
| [proofs-on-demand](proofs-on-demand.md) | why a late jury is sent only the recounts and junk that are proposed; how few recounts would do |
| [what-a-juror-verifies](what-a-juror-verifies.md) | draws, long junk, batches, and the waits at a change of jury |
| [fairness](fairness.md) | who goes first when liars make true junk; but for its discount for short proofs |
| [payers](payers.md), [offers](offers.md) | why counts came late under junk; letting a juror choose what it is sent |
| [grafts](grafts.md) | a peer behind a liar is pushed to by a mate; what the slowest peers wait for; the least that BLS can take |
| [clearing](clearing.md) | one signed list for each signer, beside the core, to withdraw a wrong listing |

| Heads and the lease | |
|---|---|
| [heads](heads.md) | a list is whole if witnesses have signed for it, whatever the neighbours say |
| [the-lease](the-lease.md) | why a new listing waits, and for how long |
| [the-long-lease](the-long-lease.md) | why a listing waits 16 s among over 65 members, and the cheaper ways that we found or rejected |
| [scoring-at-the-certificate](scoring-at-the-certificate.md) | mail is scored before the lease ends; three ways to shorten the lease that lost |
| [past listings](past-listings.md) | heads vouch for a week of listings, so any one member can give them |
| [notes-have-whole-items](notes-have-whole-items.md) | why past listings are fetched with their fingerprints, and what that costs |
| [what-protocol-7-costs](what-protocol-7-costs.md) | what the long lease and whole notes cost under `siege`, and the checks of long faults |
| [late-heads](late-heads.md) | late heads make no more proposals; an epoch is compared in parts |
| [heads in trouble](heads-in-trouble.md) | heads wait neither for the disk nor for the last ballot, and begin on one path |
| [an-ordinary-outage](an-ordinary-outage.md) | why a long cut now costs seconds, and a power cut with a member away does only on trusted disks |
| [open-wrong-answers](open-wrong-answers.md) | a fix that was built and run for each of eight wrong answers, and what six of them broke |

| Speed, overload and storage | |
|---|---|
| [the-collapse](the-collapse.md) | six reasons why full machines stay down, and eleven patches |
| [one-budget](one-budget.md), [one-budget-attacked](one-budget-attacked.md) | the design that is to end that. It is not built |
| [where-the-time-goes](where-the-time-goes.md) | the main job, phase by phase, beside the limits of the hardware |
| [thousand](thousand.md) | how many peers one machine carries, what stops it, and what liars cost |
| [write-convoy](write-convoy.md) | why syncs take seconds on a full machine, a thread for them that did not help, and the ring |
| [signature-count](signature-count.md) | who checks what, and what was saved |
| [one-queue](one-queue.md) | what a peer does when there is too much to do |
| [quick-listing](quick-listing.md) | a slow tempo spares the steps of a first listing |
| [tempo](tempo.md) | a network that is short of CPU slows down, and holds mail back last |
| [certificates together](certificates-together.md) | pulses, heads and recounts share the next listing's check, sync and frames |
| [signatures](signatures.md), [bls](bls.md) | which kind of signature is used where, and what each costs |
| [tick](tick.md) | how often a peer acts, and other tries at less CPU |
| [silent-links](silent-links.md) | recovering from a cut on any kernel, and telling slow from dead |
| [stored-formats](stored-formats.md) | one file of marks in each folder; golden folders of a release; what opens of protocol 2's |
| [naps](naps.md) | a busy peer skips two ticks in three; and why fewer frames, a longer ring and more huge pages lost |
| [a-full-machine](a-full-machine.md) | why 1,000 nodes waited while the disk and some cores were idle: short slices for syncs, and cores for the lab |
| [thrift](thrift.md) | what timer slack, a kernel timer, huge pages, syncs on demand and batches by key gain |
| [the way from socket to socket](cold-path.md) | the roofline of frames, syncs and calls; lent frames and short headers; our own TLS records, and what else lost |
| [a crowded machine's tick](crowded-machine.md) | a node that waits for a core ticks half as often, and shares its syncs |
| [the daemon's share](daemons-share.md) | what links, syncs, waking and the API cost a node, what made that less, and what did not |

| Roster changes, joining and following | |
|---|---|
| [handover](handover.md) | why a roster version begins by a handover head, and not by the clock |
| [mending-the-handover](mending-the-handover.md) | write-offs that need half of the members, disks that forget a promise, whose bar judges an entry, and a follower's quorum |
| [followers](followers.md) | using the list without being a member, and what that may cost members |
| [policy](policy.md) | changing authorities, sources and the protocol by roster version |
| [authorities](authorities.md) | services that agree on each version; invitations; dropping the absent; a day of 400,000 peers |
| [joining](joining.md) | what a wait of 100 minutes was made of; following meanwhile; voting on parameters |
| [short-chain](short-chain.md) | keeping eight roster versions, and still proving them from genesis |
| [large](large.md) | a slice of 400,000 peers; why junk stopped a jury there, and what an aimed flood still does |
| [causes](causes.md) | saying why a node is stale, and warning first |
| [seven-operators-again](seven-operators-again.md) | founding, a slow campaign and a clearing, from the guide |

| Mail and operators | |
|---|---|
| [one-verdict](one-verdict.md) | one function weighs the allow list, clearings and all evidence |
| [local-users](local-users.md) | telling a machine's users apart |
| [operators-vouch](operators-vouch.md) | a trial in which no member is dropped without the operators |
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
| [under-systemd](under-systemd.md) | the manual, followed word for word on Debian with real systemd; the specification, read against the code |
| [connecting](connecting.md) | merging with a site's Postfix, undoing that, and trying the path without delivering mail |
| [pages](pages.md) | the status page, and the demo's live view |
| [manual](manual.md) | what could be cut from the documents; seven founders who follow them; the limit on batches, checked |

| Checking it | |
|---|---|
| [at-255bbc7b](at-255bbc7b/README.md) | the testers' reports on that release, its runs at full size, and what was decided |
| [tests-that-were-not-true](tests-that-were-not-true.md) | marks that could hide failures, and scenes that played no fault |
| [simulations-that-flip](simulations-that-flip.md) | which pass by their draws |
| [at-4eeaf1a6](at-4eeaf1a6/README.md) | the next testers, on that commit and on the fixes after it |
| [lab](lab.md) | addresses, partitions and costs on one machine |
| [ci-side-by-side](ci-side-by-side.md) | timed tests on their own cores, and simulations in the time that is left |
| [scenes](scenes.md) | one driver for the ambushes, with messages named by purpose; how the port was checked |
| [rosters-in-traces](rosters-in-traces.md) | roster changes in traces, and what the checker owes across one |
| [stricter-checker](stricter-checker.md) | owing what was offered, judging stale time, true junk, and lost machines |
| [lab-across-machines](lab-across-machines.md) | partitions and the audit with no machine in charge; what the lab cost |
| [lab-second](lab-second.md) | judging a sample by its tickets, and the tests that were retired |
| [long-soak-second](long-soak-second.md) | two soaks of 9,000 seeds: slow clocks, slow machines, wiped majorities, too few links, lost probes |
| [long-soak-third](long-soak-third.md) | a shorter soak of the protocol with heads, each failure traced; and the fuzz targets |
| [long-soak-fourth](long-soak-fourth.md) | the soak of the plane of streams with the settings of `init`; fuzzing; why two checks fail on busy cores |
| [many-runs](many-runs.md) | what 200, 1,000 and 5,000 real processes and a third soak found |
| [scripts-that-could-not-tell](scripts-that-could-not-tell.md) | why twenty old scripts no longer passed, and where three leads from a stress test led |
| [large-shapes](large-shapes.md) | what grows from 1,000 peers to 400,000, why 3,000 collapsed, and what the large runs will cost |
| [three-sites](three-sites.md) | this protocol on many machines, with loss of power, of disks and of a site |
| [roster-change](roster-change.md) | what a roster change and a restart cost, filing mail ahead of a version, and handing over only the rest |
| [the-last-check](the-last-check.md), [promise-check-after-the-switch](promise-check-after-the-switch.md), [promise-check-of-streams](promise-check-of-streams.md), [promise-check-of-protocol-8](promise-check-of-protocol-8.md), [promise-check-of-protocol-7](promise-check-of-protocol-7.md), [promise-check-of-protocol-6](promise-check-of-protocol-6.md), [promise-check-to-958722a](promise-check-to-958722a.md) | every run of the checks from outside, and what each found |
| [two-unexplained-failures](two-unexplained-failures.md) | a small jury that liars held, and a scene whose cores were full |
| [what-checks-each-promise](what-checks-each-promise.md) | the promises beside their tests |
| [ported-tests](ported-tests.md) | each fault test that was renamed, restaged or removed |
| [audit-of-changed-tests](audit-of-changed-tests.md) | which of 236 changed tests had become weaker, and what was restored |
| [outside-check](outside-check.md) | a second check, by a model that had read neither the node nor the checker |
| [liars-second](liars-second.md), [attacked](attacked.md) | attacks on the second protocol. Some that they call open have since been closed: [security.md](../docs/security.md#6-what-is-not-stopped) has the rest |
| [attacked-again](attacked-again.md) | checksums that cancel, and junk that sank every recount |
| [hosted-liars](hosted-liars.md) | many liars in one process cost a quarter less, and attack as hard |

## These stand in part

| entry | what stands | what is gone |
|---|---|---|
| [one-queue-for-confirmed-mail](one-queue-for-confirmed-mail.md) | a holder keeps mail until it is saved, and refuses what has no room | the queue itself: see [streams](streams.md) |
| [refusing-any-relay](refusing-any-relay.md) | refused mail is numbered, so the relay may send it in any order | the thresholds: see [overload-in-streams](overload-in-streams.md) |
| [late-proofs](late-proofs.md) | what is unlisted is proved, however late | debts: see [event-time](event-time.md) |
| [counting-window](counting-window.md) | counting for up to a week | its own store and hand-over: see [streams](streams.md) |
| [seals](seals.md) | one member seals a report, and its mates sign the seal | sending reports in batches |
| [trust](trust.md) | a report is verified when it is used, and spot-checked before | the odds, and what a forgery costs |
| [wheel](wheel.md) | streams wait for their slots, and so share frames | the messages that it counted |
| [stacked-receipts](stacked-receipts.md) | a holder verifies its receipts together | the figures |
| [strain](strain.md) | one measure of how long work waits | the pace of reports that it set |
| [slow-machines](slow-machines.md) | a window for every link, and ticks that stay short | all about batches and shares |
| [junk-waits-apart](junk-waits-apart.md) | junk is told from mail by the median peer | how members stored it: see [junk](junk.md) |
| [storage](storage.md) | the log, which has the list | that it has reports: see [shelves](shelves.md) |
| [shortening-the-core](shortening-the-core.md) | that few repeats and no needless rule were found | its account of the first counting plane |
| [panel](panel.md) | less gossip among jurors | the panel for recounts |
| [runtime-tricks](runtime-tricks.md) | taking mail whatever the state of the network | leaving the Go runtime alone: see [thrift](thrift.md) |
| [protocol-version](protocol-version.md) | how programs with no version in common refuse each other | the version, which is now 8 |
| [listing](listing.md) | a jury, and not committees' majorities, larger committees or proofs for all | panels; the costs of certificates |
| [evidence](evidence.md) | a report proves itself, and is dated by its evidence | its spot checks and closing flows: see [trust](trust.md) |
| [committees-and-overlay](committees-and-overlay.md) | the layout, the ring, and what it means to hear a neighbour | one path at a time: a report now takes all |
| [long-lanes](long-lanes.md) | three hops at 400,000 peers; several paths and one batch | all about calls and the beacon |
| [receipts](receipts.md) | one root that a whole committee signs | probing by root, and checking only some signatures |
| [fallbacks](fallbacks.md) | five further committees, now the twin and the spares | how a holder chose among them |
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

## These mechanisms are gone

| The first counting plane | |
|---|---|
| [probes](probes.md), [detours](detours.md) | a receipt that only liars signed; and when they are on every path too |
| [one-loop](one-loop.md) | probes are answered only if something is wrong, and a carrier says who is down |
| [repair-budget](repair-budget.md) | all repairs take turns at one budget, which lateness cannot raise |
| [slides](slides.md) | on each path, a report went past keepers that were down |
| [failed-home](failed-home.md) | earlier holders followed an item to its fallback |
| [pace](pace.md) | holders sent no faster than their neighbours said that they could afford |
| [delivery](delivery.md) | fewer shares, copies and syncs for each report; why rounds, probes and receipts stay |
| [a member's cost](members-cost.md) | signatures checked a few times a second; a flat index; why each member still has its own seals |
| [turns](turns.md) | why members batched the same reports under load |
| [longer-turns](longer-turns.md) | members batch and seal less often, above all at a slow tempo |
| [quiet-holders](quiet-holders.md) | what a member stores and batches when there is too much |
| [spares-with-no-window](spares-with-no-window.md) | how late reports met where the window was one epoch |
| [judging-absences](judging-absences.md) | a rule for who has the past, and why it was undone |

| The baseline and the first protocol | |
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

| Fitting 1,000 nodes of the first protocol on one machine | |
|---|---|
| [overload](overload.md), [crowding](crowding.md) | why the network stayed down after a peak; pushing back |
| [checking-less](checking-less.md), [slow-jury](slow-jury.md) | the jury's CPU, and counts that came late |
| [full-machine](full-machine.md), [torn](torn.md), [suspense](suspense.md) | what a healed cut costs with no CPU to spare |
| [damming](damming.md) | a flood of true claims |
| [around-the-protocol](around-the-protocol.md) | huge pages, a jam at the disk, lookups, and large histories |
