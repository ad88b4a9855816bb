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

[A day of 400,000 peers](../docs/roster-versions.md#what-it-costs) is cheap in time and traffic. What we had not foreseen is the disk: the chain was made for a version a week, and keeps each
whole, so 18 a day take 1.2 GB. Keeping differences would cure that, but not the memory, or a newcomer's need to check every version from the first.
Those need [a way to start from a recent version](short-chain.md).
