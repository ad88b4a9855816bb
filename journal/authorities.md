# Authorities that make versions by themselves

## The problem

Tried as a new user would, founding took 46 commands, and joining took 13 commands, three people and 75 minutes. Every version
went round the authorities twice as a file.

## How they agree

Only the last option was built. The others fell on paper.

| option | why not |
|---|---|
| a leader drafts, and the others sign what they like | An authority signs one roster of a version. A lying leader gives each a different one, and nobody can ever finish that version |
| exchange opinions by a deadline, and each compute the result | The same, whenever a liar or a late message gives two of them different opinions |
| Raft | It allows for crashes, not lies |
| a library for replicated logs, such as CometBFT | It brings its own network, storage and membership, for one decision an hour |
| **two-phase voting, as in PBFT and Tendermint, for one value** | 200 lines. They sign only what is decided |

- **Rounds come from the clock**, which peers need anyway. That removes view changes and timeouts. The price is that a round, a quarter of an epoch, never grows to fit a slow link.
- **They poll each other's whole state**, and send no messages. So there is nothing to resend, and a restart reads one file.
- **They agree twice**: on the members, and then on the draws. With draws in the first proposal, every lying leader could see a seed and then let its round fail.
- **The quorum** was a majority. With five, two quorums of three may share only the liar. It is now 3 of 4, 4 of 5, 5 of 7.

## What they agree on

Our first thought was a draft that each authority checks against what it has seen. But a peer that checks in with only two of four
could then have every draft refused. So the value is a set of signed ballots, and the roster follows from them by a rule that needs no judgement.

A change takes a quorum of ballots. Two of four would stop a lying leader from putting a change off, but then a liar and one authority with a broken link could drop anyone.

## Absence

| evidence | |
|---|---|
| neighbours' complaints, or missing votes | Liars are a third of the witnesses, and it needs new messages in the core |
| authorities dial every peer | 400,000 dials that mostly wait, and a new kind of caller at every peer's door |
| **peers check in** | Nothing new in the core. It also carries versions to a peer that slept through many, and lets a dropped one return |

A check-in does not show that a peer serves. A probe would not either, since a liar can answer it.

An authority that is cut off must not blame the peers. Refusing to vote while most are absent is not enough: peers cross the limit a few at a time,
so the first two thirds would be dropped. Instead its clock stops while no more than a third are checking in.

## Invitations

Only authorities give them. If members could, each liar would invite more liars. What is still open is that one lying authority can fill its quota, and the default of 1,000 is no
protection for a small network. A share of the roster would be, but would stop a network of five from growing on one founder's invitations.

## What the tests found

- Against liars that cast every vote that helps them, with splits, restarts and skewed clocks, 3,400 runs had no fork and no stall. With two liars of four they fork, as they should.
- We planted six bugs in the voting. Four were caught at once. A quorum of a mere majority, and a round that follows the clock backward, were not; each now has a test.
- The first run of `make test-growth` complained of 120 reports. The test had asked for them in the current epoch, when they had expired, and not in their own.

## Measured

With epochs of five minutes and four authorities on loopback, the first roster was signed in 43 s, and `join` took 50 s.

`make test-growth PEERS=200 EPOCH=10s` passed on its first run, on a machine with other work. It grew from 5 peers to 205 in three versions, the first with an
authority down. It lost its founders and replaced an authority, and then 100 peers and another authority were killed. The survivors were ready 15 epochs later: 8 of
absence, and two versions, because peers cross the limit at different times and the first to do so set off a vote. It checked 9,594 listings, 9,534 items
that must not be listed, 12,095 counts and 8,436 saved reports, and found nothing wrong. No peer or authority lies in that test.

[A day of 400,000 peers](#what-a-day-of-versions-costs) is cheap in time and traffic. What we had not foreseen is the disk: the chain was made for a version a week, and keeps each
whole, so 18 a day take 1.2 GB. Keeping differences would cure that, but not the memory, or a newcomer's need to check every version from the first.
Those need [a way to start from a recent version](short-chain.md).

## The rules in detail, as the manual had them

1. Each signs a **ballot**: the requests that it has checked itself, its operator's votes, and the peers that it finds absent.
   Until its gap is over the ballot is **early**: it calls for no version, but counts in one that a quorum of others call for. It then has only the requests that are older than the gap.
   It stops being early once so many others are not that liars could make a version with them.
2. They agree on a set of ballots. The next member list follows from those alone, and has each change that a quorum of them support.
3. Each then shows its [draw](../docs/signing-offline.md#signing) for that list. They agree on a quorum of draws, which make the seed, and on the first epoch.
4. Each signs that roster, and nodes fetch it when they check in. About a hundred do in each epoch, and spread it to the rest.

Both agreements use the two-phase voting of PBFT and Tendermint ([internal/authority/agree](../internal/authority/agree/agree.go)), with a new leader every quarter of an epoch by the clock, or every two seconds if that is longer. A decision takes four saved states, of two syncs each, and six hearings within one such round.
Nobody votes in a round until it hears a quorum in it, and the leader waits to hear all, or for a quarter of the round. So the first round with an honest leader decides.
An authority signs only what has been agreed, so it is never bound to a roster that the others will not sign. Its votes are on its disk before anyone sees them. With a full disk it still starts and serves rosters, and votes again once there is room.

Wrong clocks and slow links can delay a version, and cannot fork it. A lying leader can leave out a ballot, and so put a change off until the next version. It cannot do so for good: for five rounds or so (one more than there are authorities),
only one leader may leave out a ballot that the others have, and that is another for each version.
If a quorum go down between steps 3 and 4, the version may [spread late](../docs/protocol-rosters.md#when-a-version-begins).

The services speak JSON over HTTP and TLS 1.3, where each end proves its Ed25519 key ([internal/authority/remote](../internal/authority/remote/hello.go)).
A stranger can make one keep nothing: it holds one request for each invitation or peer, and dials back only for a true invitation. A connection may send 4 KiB for its handshake
and 24 KiB for each request; only 32 members at once may send more, for a version. Of 2,048 connections it closes one to make room, but never another authority's: the longest unused
of the network that has most, counting those that have sent nothing apart. It has no defence against a flood that fills its link or its processors, which would delay versions, and is like [a cut](../docs/roster.md#absence).
Another authority can make it read 73 MB in each poll if there are four, and 16 MB more for each further one.

## What a day of versions costs

A simulated day of 400,000 peers, in which about 4,000 join, 2,000 leave and 2,000 are dropped. Somebody always waits to join, so it has 72 versions
(`go test ./internal/authority/... -run '^$' -bench 'Day|Hello' -timeout 20m`):

| | a peer | an authority, of four |
|---|--:|--:|
| processor time, for versions | 20 s | 6 minutes |
| check-ins, at 0.9 ms for both ends | 14 | 1.4 million |
| received, for versions | 0.7 MB | 410 MB in votes; by arithmetic, 3 GB more in ballots between them |
| memory for rosters and requests, by the day's end | 99 MB | 142 MB |
| written to disk | 4.6 GB | 4.6 GB |

It simulates the authorities' votes and one peer's rosters, not the peers' mail. With so many versions a peer would nearly always serve two, and have twice the links.
So a network of that size should set `join_gap` to an hour, for 18 versions a day, and a quarter of the writing. A version can grant 2,000 requests.
The kinds of request take turns for those, as do the givers of invitations. Within a kind members come round in turn, so thousands of liars who ask to move can delay an honest move: 20,000 by about a dozen versions.
