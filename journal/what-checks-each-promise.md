# What checks each promise

[The promises](../docs/promises.md) had these tables, each row with its test. A reader who wants to know what is promised does not need the tests, so the page now has the promises alone.
This is how they stood at 35b5514f. [The fixed list](../contrib/promise-check/promises.md) is kept up to date.

## The odds, and sections 5 and 6

[`internal/lab/odds`](../internal/lab/odds) holds these against 40,000 random items for each case, counted by the protocol's own rule,
at five sizes from 1,000 to 400,000 peers. The first three are binomial sums. They are too small to show in so few items, so the same sum is
also tested near the threshold. The last is a bound on what that test measures.

### 5. Denials, clearing, overload and upgrades

Each link leads to the exact conditions. A name with no folder is a rule of [the promise check](../contrib/promise-check/README.md), which runs on real processes.

| promise | what checks it |
|---|---|
| A node says `not_popular` only on a firm [head](../docs/heads.md#answers) under 9 s old, which covers no live entry of the item. The answer names that head, whose signatures verify offline | `headed`, `covered`, `witnessed` |
| From 21 s after a head covers an entry, no honest node denies it, but in [three cases](../docs/heads.md#what-an-answer-guarantees) | `binding` |
| With a majority of the witnesses but [no quorum](../docs/heads.md#witnesses-and-heads), nodes still flag what they list | `kept`, `doubts` |
| A restart [costs seconds](../docs/heads.md#sound-nodes). Among up to 1,024 members, so does a power cut after which all come back | `available` |
| A member [notices a restored copy](../docs/heads.md#sound-nodes) of its log, and then signs no tally on the word of mates that may be copies too | `signed` |
| A node that was away, or lost its disk, [remembers every listing](../docs/heads.md#past-listings) that a head covered, or says `memory_unread`. No member can plant or hide one | `recalled`, `remembered` |
| Once over a third of the members [ask to clear a message](../docs/mistakes.md#clearing-a-wrong-listing), or a quorum of the authorities, within seconds no member or follower scores it, whatever restarts, wipes, pauses and cuts came between | `cleared`; `e2e/mail` |
| A third of the members clear nothing, and no request can be replayed. A cleared item's status and count stay true | `uncleared`, `status`, `count` |
| Mail that [the network cannot carry](../docs/core.md#when-there-is-too-much-to-do) waits in its holder's log, through a crash too. The node warns of it, and the backlog ends by itself | `durable`, `warns`, `drains` |
| A third of liars cannot slow a peer that keeps up, whatever pace they name or keep | `saves`, `listed` |
| Earlier listings keep their status when [the policy changes](../docs/roster.md#changing-the-policy) | `stays` |
| A member that other members can reach is not [dropped for absence](../docs/roster.md#absence) | `internal/authority` |
| [The last release's folders](../CHANGELOG.md) open as they are: no listing, saved report or memory is lost, no epoch goes back, and its certificates still verify. A network of both releases gives no wrong answer | every rule, in the scenes `upgrade` and `slow_upgrade`; `e2e/upgrade` |

### 6. Promised, but not judged in every run

These need a hardship that a workload meets only by luck. Each has a test in
[the simulator](../internal/lab/sim) that sets it up, reads only the history, and
fails if it met too few cases.

| promise | the test |
|---|---|
| A cut-off peer has the full list within 10 s of the heal | the `partition` workload must have `heals` |
| Promise 1 holds while a third lie and 5% of the peers restart | `churn` among 60, where all three that restart are honest: no item may be set apart |
| A peer whose neighbours stay connected and withhold says `stale` | all its neighbours eclipse it, and go on sending heartbeats |
| With all liars silent and 5% of the honest down, 99% of reports are saved | `saved_share` of the `silent` workload |
| A saved report is counted though its receipts all came from liars | the liars are put on one committee, and `drop`; each followed report with no honest receipt must be in its tally |
| ... and though a third of its committee comes back with empty disks | every honest member that signed is wiped just after it is saved. The audit of every run also wipes a third, with the sender down and one signer spared |
| A relay with 30 times the average mail loses nothing to quotas | 420 messages a second, under floods, on both schemes: none is refused, and each followed report is saved and in its tally. Nor does it lose any at 440 a second, while each liar has 400 |
| A flood does not keep a large relay from reporting | 380 messages a second, on a core that the flood fills: every campaign needs that relay |
| The default sizes carry three keys a message | `siege` with claims among 18 peers, at 39 keys a second for the mean one |
| A flood of claims cannot bury real items | promise 1 in that run, while the liars get their shared fakes listed |
| Liars who repeat true reports take nothing from a large relay | none of its followed reports waits 7 s to be saved |
| Listings and counts are those of the sample, whatever liars do with their tickets | items of every size, on both schemes |
| True junk buries no real campaign | liars make 1,500 true items a second, on both schemes |
| A restarted peer takes mail before it has an epoch | an item with no holder to spare, whose other reports are about to expire |
| A tally has the holders of the epoch before, and not the expired | each followed report is sought in both epochs of its holding and in the next, once an epoch until they are dropped. The first answer must be right |
| A node with more mail than it can take answers 429, loses nothing that it accepted, and recovers by itself | in 2 s one relay gets half as much again as a node takes: there are refusals, every followed report is saved and in its tally, and all is accepted by the end of the watch |
| A burst that nodes take is listed and saved | 16,000 campaigns in 2 s among 8 peers, with no excuse. Receipts are judged on a sample |
| A flood of claims leaves slow peers current | every promise, with a third flooding, on cores a thirtieth as fast or on lines of 2 Mbit/s |
| An overloaded network goes on listing, and recovers | 32,000 campaigns in 4 s, as a declared overload: listings keep to the planned rate at least, saved reports are in their tallies, and two epochs after the relief all is listed and saved again. On slow machines at two and a half times their capacity: four fifths of their best rate, and bounded queues |
| A buried item outlasts a cut | a third of the peers are cut off while liars bury items that have no holder to spare |

The rest are not judged by the checker:

| promise | what a run shows of it |
|---|---|
| Bulk mail is blocked within ten minutes | follows from promise 1 with 5-minute epochs; `flag_s` |
| No peer's load grows with a hot item or a flood | costs in the summary, to compare with the same trace without it |
| A flood of claims cannot exhaust memory | `rss_mib` of `flood` or `siege` on a `claim` network; no limit is judged. `TestLiarsCannotFillAMembersMemory` fills one to [its bound](../docs/security.md#memory-disk-and-cpu) |
| Lying proposers delay a listing by a bounded time | promise 1's two epochs, and `flag_s` under `siege`; the bound itself is not judged |
| An observation sent twice does no harm; `/v1/changes` keeps a true copy of the list | `once`, since the lab sends refused and unanswered mail again; every list is read through that feed |
| A peer has few links | `links_max` |
| An accepted observation is on disk | as promise 1 falls due again after a restart, and for followed reports under `saved` |
| An item held by under 0.2% of honest peers is not listed, whatever liars send | promise 2, which is narrower: liars who really are delivered the item count towards T, and where `any-claims` is trusted T liars [can list anything](../docs/security.md#5-who-can-make-an-item-popular) |
| A captured committee cannot list an item, bury one or falsify its count | promises 1 and 2, whenever the liars happen to hold one; such cases are not counted apart |
| An old disk, a long pause or a wrong clock moves no epoch back or ahead | promise 4, under the simulator's mishaps; real processes get pauses and empty disks only |
| When the whole network is overloaded, it goes on listing, and recovers | promise 1 for what was offered within the documented rate, unless the run declares overload; `shed`, `accepted_per_s`, `stale_share`. |
| Targets for time to flag, time to `saved`, CPU, memory, bytes and lookups | the summary's figures; a miss is no violation |
| Rosters change with no report lost or doubled, and no wave of `stale` | a trace with roster changes is [judged across them](../docs/promises.md#across-a-roster-change). [`e2e/rosterchange`](../e2e/rosterchange) checks each epoch's tally, that a new roster's receipts are its own, and that nothing expired is counted |
| A roster that spreads late changes no past epoch; a listing outlasts a power cut; a member that may lack saved reports signs no count, and is not `ready` | [`e2e/outside`](../e2e/outside) sets each up on real processes, and `rot_test.go` in the simulator damages the logs of running peers |
| A conflicting or old roster is refused | nothing: the tests of rosters cover this |
| A listing's certificate and a report's receipts can be verified offline | receipts only, by the checker's own code. See [`verify_test.go`](../e2e/verify_test.go) |
| Bad input is refused, logs are repaired, a full disk stops receipts, old epochs are dropped | nothing: [`e2e`](../e2e) and the node's own tests cover these |
| All of this holds at 400,000 peers | only [a slice, for a minute](../docs/scale.md). The soak has small networks that are built the same way |

#### To a postmaster

No history records mail. These are tests in [`e2e/mail`](../e2e/mail), against Debian's programs on a running network
(`make test-mail`), unless they name another package.

| promise | what checks it |
|---|---|
| A campaign that is reported as spam is refused at a relay that had never seen it, if its operator chooses; a claim only adds a header unless the operator chooses that too | Postfix and swaks under each scheme: `milter_test.go` |
| No other listing refuses mail. A relay's [spam reports](../docs/spam.md) count once, and one that is `taken` is on disk | `spam_test.go` |
| What is only `reported` scores 1, and is no hit on the DNS or Pyzor port. A cleared message is no hit on any port, and is never refused | `e2e/trust_test.go`; `clearing_test.go` |
| [`watch`](../docs/acting.md) misses no listing of which the relay has copies. `export` leaves its file as it was while the node is stale or lacks past listings | `watch_faults_test.go`, `export_test.go` |
| Listed mail is delivered while the node is stale, frozen or dead, or the milter is | each of the five in turn: `milter_faults_test.go` |
| No mail is lost or cut short | the same file: 600 messages from 8 senders, through 12 kills, stops and restarts of milter and node |
| Malformed or huge mail is delivered, and a forged header is removed | the same file. Over 100 forged headers are refused |
| Mail that is nearly empty, or from a known sender, is never reported; a known sender is never marked, and a forgery of its address can be | `internal/mail/judge`; with OpenDKIM and a restart, `milter_test.go`. **Nothing runs Postfix against an overloaded network** |
| A lapsed listing is remembered, across a crash, and refuses no mail; the memory stays within its budget | `milter_test.go`; `internal/node/remember` |
| No count marks signed mail, no clone gets a familiar sender's a hint, and many new domains hide no campaign from the hints. A stranger's newsletter [can get one](../docs/keys.md#scopes), with a score of 1 | `corpus_test.go`; `internal/mail/judge`; `make score` |
| Slow DNS holds a message up for 3 s at most | `internal/mail/scan` |
| No count marks [the codes and receipts that we can tell](../docs/keys.md#mail-that-no-count-marks), and no report has them refused; bounces and automatic replies are never marked; spam that is dressed so still gets hints | `spared_test.go`, in `e2e/mail` and `internal/mail/fingerprint`; `origin_test.go` in `internal/mail/judge` |
| Reports of an unsigned copy mark no signed mail, and reports of a phishing copy have no original refused | `origin_test.go`, in `e2e/mail` and `internal/mail/judge`; `milter_test.go` |
| A sweep deletes nothing, and moves no message that has been read, or that its reader has moved back | `e2e/mail/sweep_test.go` |
| No letter of six words is marked for its wrapping. Near copies share a key that hints, and no key depends on a number in the text or a link's path | `internal/mail/fingerprint`, on mail that we wrote; `make score`, on [real mail](../docs/keys.md#how-well-it-does) |
| The allow list overrides the network, and needs no restart | `allow_test.go`; `internal/mail/allow` |
| Exim, Rspamd and SpamAssassin report and score keys, and deliver while the node or the milter is dead, or the milter frozen | `filters_test.go` and `frozen_test.go`, with the files in `contrib/` |
| With a third burying and framing, every message arrives, spam that all relays have had is marked, and a known sender's mail is not | `corpus_test.go`: the SpamAssassin corpus through six Postfix relays |
| Senders and subjects are shown only on loopback, as text; no other site can allow a sender | `internal/node/api`; in Chromium, `e2e/browser` |
| With their own digests, `pyzor`, SpamAssassin, `dig` and Rspamd count and flag, from memory too; a stale node gives no verdict | `ports_test.go`, `pyzor_test.go`, `dnslist_test.go`, `rspamd_test.go`. But for Pyzor's `report`, their sightings are answered before they are on disk, so a crash may lose them |
| Junk crashes no port | `ports_test.go`, and each decoder's fuzz test |
| Nothing listens beyond loopback without a token or a list | `internal/node/access`; `TestATokenGuardsEveryPath` in `e2e` |
