# Journal
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
One file for each decision: the problem, the options with their numbers, the choice, and what went
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
wrong. In the order in which they came up:
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| The first network | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [evidence](evidence.md) | what a report carries, and who checks it |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [dkim](dkim.md) | the sender's own signature as evidence, added later |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [fingerprints](fingerprints.md), [milter](milter.md) | one name for a mailing and not for receipts; never holding mail up |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [committees-and-overlay](committees-and-overlay.md) | lanes, stand-ins, the ring, and what it means to hear a neighbour |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [receipts](receipts.md) | one root that a whole committee signs |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [beacon](beacon.md), [roster](roster.md) | one value an epoch; changing who is in |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [transport](transport.md), [storage](storage.md), [daemon](daemon.md) | links, the log, and the process around the protocol |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [baseline](baseline.md) | the version that all others are measured against |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| Checking it | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [lab](lab.md), [checker](checker.md), [simulator](simulator.md) | workloads, faults, and judging a run from outside |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [baseline-under-attack](baseline-under-attack.md) | what liars do to a committee's majority |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [review](review.md) | reading the protocol in order to break it |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [finishing-attacks](finishing-attacks.md) | picked recipients, twins as two processes, repeats, and a soak of sampled networks |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| A third lying | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [listing](listing.md) | majority, larger committees, proofs for all, or a jury |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [long-soak](long-soak.md) | what 13,680 seeds found, and what is still open |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [editors](editors.md) | how a jury gets its work, and what a lying editor can do |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| Speed and cost | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [tips](tips.md) | a quick way to the first listing |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [overload](overload.md) | why the network stayed down after a peak |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [checking-less](checking-less.md) | the jury's CPU |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [sending-once](sending-once.md) | an item keeps its committee, and an epoch inherits reports |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [crowding](crowding.md) | fitting 1,000 nodes on one machine, sweeps, and pushing back |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [around-the-protocol](around-the-protocol.md) | huge pages, a jam at the disk, lookups, and large histories |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [memory](memory.md) | five-minute epochs |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [many-machines](many-machines.md) | three sites, cuts and power loss |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| 400,000 peers | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [proofs](proofs.md) | panels, and why not succinct proofs |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [sampling](sampling.md) | one rate or two |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [long-lanes](long-lanes.md) | routes of three hops |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [wide-networks](wide-networks.md) | where the bytes and seconds went |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |

| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| Mail and operators | |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
|---|---|
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
| [pages](pages.md) | the status page, and the demo's live view |
| [operating](operating.md) | judging a clock, guarding the API, and trying the guide |
