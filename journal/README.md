# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what went wrong.
An entry says what we knew then, and is not brought up to date. This page says which conclusions still stand.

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
| [proposers](proposers.md) | how a jury gets its work |
| [fairness](fairness.md) | who goes first when liars make true junk; but for its discount for short proofs |
| [payers](payers.md), [offers](offers.md) | why counts came late under junk; letting a juror choose what it is sent |
| [one-queue](one-queue.md) | what a peer does when there is too much to do |
| [signatures](signatures.md), [bls](bls.md) | which kind of signature is used where, and what each costs |
| [probes](probes.md), [detours](detours.md) | a receipt that only liars signed; and when they are on every path too |
| [turns](turns.md) | why members batched the same reports under load |
| [slow-machines](slow-machines.md) | floods and overload on slow cores and thin lines: a window for every link, and ticks that stay short |
| [junk-waits-apart](junk-waits-apart.md) | junk is told from mail by the median peer, and gets what is left of a line, a core and a disk |
| [quiet-holders](quiet-holders.md) | what a member stores and batches when there is too much |
| [tick](tick.md) | how often a peer acts, and other tries at less CPU |
| [seed](seed.md) | dropping the beacon, and sizes that follow the roster |
| [silent-links](silent-links.md) | recovering from a cut on any kernel |
| [storage](storage.md) | the log |
| [runtime-tricks](runtime-tricks.md) | leaving the Go runtime alone, and taking mail whatever the state of the network |

| Checking it | |
|---|---|
| [lab](lab.md) | addresses, partitions and costs on one machine |
| [stricter-checker](stricter-checker.md) | owing what was offered, judging stale time, true junk, and lost machines |
| [lab-across-machines](lab-across-machines.md) | partitions and the audit with no machine in charge; what the lab cost |
| [lab-second](lab-second.md) | judging a sample by its tickets, and the tests that were retired |
| [long-soak-second](long-soak-second.md) | two soaks of 9,000 seeds: slow clocks, slow machines, wiped majorities, too few links, lost probes |
| [many-runs](many-runs.md) | what 200, 1,000 and 5,000 real processes and a third soak found |
| [failed-home](failed-home.md) | how earlier holders follow an item to its fallback, and up to what size |
| [outside-check](outside-check.md) | a second check, by someone who had read neither the node nor the checker |
| [liars-second](liars-second.md), [attacked](attacked.md) | attacks on the second protocol. Some that they call open have since been closed: [security.md](../docs/security.md#6-what-is-not-stopped) has the rest |
| [attacked-again](attacked-again.md) | checksums that cancel, and junk that sank every recount |

| Mail and operators | |
|---|---|
| [near-keys](near-keys.md), [scopes](scopes.md) | three keys that near copies share, scored on real mail; clones against many domains |
| [repeated-words](repeated-words.md) | keys drawn from the words that a text repeats, so that added words change them less |
| [known-senders](known-senders.md) | whom a relay never marks, and why senders' signatures are not evidence |
| [remembering](remembering.md) | a week of listings in 256 MiB |
| [relay](relay.md) | one judge for Postfix, Exim, Rspamd and SpamAssassin |
| [ports](ports.md) | Pyzor, the DNS list and Rspamd, and racing the servers that they replace |
| [pages](pages.md) | the status page, and the demo's live view |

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

Their measurements of a network are of the first protocol, or of the baseline.

| entry | what stands | what does not |
|---|---|---|
| [listing](listing.md) | a jury, and not committees' majorities, larger committees or proofs for all | panels; the costs of certificates |
| [evidence](evidence.md) | a report proves itself, and is dated by its evidence | spot checks and closing flows: every peer now verifies all that it carries |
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

## These are history

| The baseline, and the first protocol's parts | |
|---|---|
| [baseline](baseline.md), [baseline-under-attack](baseline-under-attack.md) | the two versions that others are measured against; what liars do to a committee's majority |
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
