# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what went
wrong. In the order in which they came up:

| The first network | |
|---|---|
| [evidence](evidence.md) | what a report carries, and who checks it |
| [dkim](dkim.md) | the sender's own signature as evidence, added later |
| [fingerprints](fingerprints.md), [milter](milter.md) | one name for a mailing and not for receipts; never holding mail up |
| [committees-and-overlay](committees-and-overlay.md) | lanes, stand-ins, the ring, and what it means to hear a neighbour |
| [receipts](receipts.md) | one root that a whole committee signs |
| [beacon](beacon.md), [roster](roster.md) | one value an epoch; changing who is in |
| [seed](seed.md), [bls](bls.md) | later: dropping the beacon, and sizes that follow the roster; signatures that add up |
| [transport](transport.md), [storage](storage.md), [daemon](daemon.md) | links, the log, and the process around the protocol |
| [runtime-tricks](runtime-tricks.md) | later: leaving the Go runtime alone, and what that costs; taking mail whatever the state of the network |
| [baseline](baseline.md) | the version that all others are measured against |
| [baseline](baseline.md) | the two versions that others are measured against: the first protocol, and the one with no jury |

| Checking it | |
|---|---|
| [lab](lab.md), [checker](checker.md), [simulator](simulator.md) | workloads, faults, and judging a run from outside |
| [limits](limits.md) | CPU, disk and bandwidth in the simulator, and how well they match real processes |
| [baseline-under-attack](baseline-under-attack.md) | what liars do to a committee's majority |
| [outside](outside.md) | thirteen faults that the lab missed, why, and the fixes of four |
| [stricter-checker](stricter-checker.md) | owing what was offered, judging stale time, true junk, and lost machines |
| [liars-and-strangers](liars-and-strangers.md) | a knock before the handshake, bounded work in a tick, and a juror's draw |
| [silent-links](silent-links.md) | recovering from a cut on any kernel |
| [lab-second](lab-second.md) | judging a sample by its tickets, one range of seeds, and the tests that were retired |
| [review](review.md) | reading the protocol in order to break it |
| [finishing-attacks](finishing-attacks.md) | picked recipients, twins as two processes, repeats, and a soak of sampled networks |
| [liars-second](liars-second.md) | every attack and ambush against the second protocol: kept or retired, and what they broke |
| [attacked](attacked.md) | the second protocol, attacked by a reader who had not written it |

| A third lying | |
|---|---|
| [listing](listing.md) | majority, larger committees, proofs for all, or a jury |
| [long-soak](long-soak.md) | what 13,680 seeds found, and what is still open |
| [fallbacks](fallbacks.md) | saving reports when many committees have no majority |
| [editors](editors.md) | how a jury gets its work, and what a lying editor can do |

| Speed and cost | |
|---|---|
| [tips](tips.md) | a quick way to the first listing |
| [overload](overload.md) | why the network stayed down after a peak |
| [checking-less](checking-less.md) | the jury's CPU |
| [sending-once](sending-once.md) | an item keeps its committee, and an epoch inherits reports |
| [crowding](crowding.md) | fitting 1,000 nodes on one machine, sweeps, and pushing back |
| [slow-jury](slow-jury.md) | why counts came late, resting editors, and ten spotters |
| [standing-in](standing-in.md) | the tail of time to flag: runs of lying editors, and liars that offer and withhold |
| [full-machine](full-machine.md) | what a healed cut costs with no CPU to spare, and why jurors do not go first |
| [torn](torn.md) | a cut that the jury hides, and pushing back by degrees |
| [suspense](suspense.md) | links that outlast a cut, and doing its work once |
| [damming](damming.md) | a flood of true claims on a full machine |
| [around-the-protocol](around-the-protocol.md) | huge pages, a jam at the disk, lookups, and large histories |
| [memory](memory.md) | five-minute epochs |
| [many-machines](many-machines.md) | three sites, cuts and power loss |

| 400,000 peers | |
|---|---|
| [proofs](proofs.md) | panels, and why not succinct proofs |
| [sampling](sampling.md) | one rate or two |
| [long-lanes](long-lanes.md) | routes of three hops |
| [wide-networks](wide-networks.md) | where the bytes and seconds went |

| Mail and operators | |
|---|---|
| [breaking-mail](breaking-mail.md) | a review of all this: floods of signed mail, guessed codes, hostile pages |
| [full-jury](full-jury.md) | shorter proofs of signed mail, and who goes first when liars fill the jury |
| [known-senders](known-senders.md) | whom a relay never marks, and why signatures are no longer evidence |
| [remembering](remembering.md) | a week of listings in 256 MiB |
| [relay](relay.md) | one judge for Postfix, Exim, Rspamd and SpamAssassin; the corpus through Postfix while a third lie |
| [ports](ports.md) | Pyzor, the DNS list and Rspamd, and racing the servers that they replace |
| [pages](pages.md) | the status page, and the demo's live view |
| [followers](followers.md) | using the list without being a member, and what that may cost members |
| [policy](policy.md) | changing authorities, sources and the protocol by roster version |
| [authorities](authorities.md) | services that agree on each version; invitations; dropping the absent; a day of 400,000 peers |
| [causes](causes.md) | saying why a node is stale, and warning first |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [near-keys](near-keys.md), [scopes](scopes.md) | three keys that near copies share, scored on real mail; clones against many domains |
