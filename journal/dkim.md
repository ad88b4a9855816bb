# DKIM: evidence with no trusted stamper

## The problem

A stamp needs a source that everybody trusts, and T liars can list any claim. Most mail already carries
its sender's signature. To count that, peers must be able to check it without seeing the mail, must all
come to the same result, and must count one signed copy once, though it names no peer and anybody can repeat it.

## Where the key comes from

| Option | Why not |
|---|---|
| Members and jurors ask DNS | A spammer runs its own server. It can answer slowly, and stall a jury; or give members different keys, so that an honest bundler is convicted. The protocol would also need sockets. |
| A quorum agrees on each domain's key | A second protocol, for every domain that a liar cares to make up. |
| **The evidence carries the key, and the key is in the item's name** | 256 bytes more in each report. A campaign signed with two keys is two items. |

With the last, a check is arithmetic. A liar's own key for somebody's domain makes true evidence, of an item that no relay looks up.

## What is shown

| Option | Why not |
|---|---|
| All signed fields | They are the addresses and the subject. |
| Only the signed hash | It does not show which body was signed, so any T mails of a domain would list any other. |
| A proof in zero knowledge | It would hide everything. We did not try it: it is a proof to make for every mail, and a circuit to trust. |
| **SHA-256's state, and the last bytes** | The state exists only every 64 bytes. |

The signature's own field is hashed last, so a tail with `d=`, `t=` and `bh=` in it is enough. But OpenDKIM's
`d=` is only 50 bytes into the field, and the last boundary before it can lie in the field before. We signed one mail
with 64 lengths of subject: **53 could be cut cleanly, and 11 would have shown the subject's end**. With
go-msgauth, which puts `bh=` second, and an Ed25519 key, 34 could. If the last signed field is `Date`, we let it show, and all 64 can.

We could have saved the others by leaving `d=` out, since the key nearly names the domain. But mailing services sign for
all their customers with one key, and any customer could then list another's newsletter. So those copies are counted as claims.

Only the tail's last field is read, and only after a semicolon, so tags planted in a subject count for nothing.
The test tries 16 signed texts at every alignment and every cut.

## One copy, many reporters

Evidence is public, so a liar can sign an honest holder's excerpt as its own, and nobody can say whose it was. A tally
keeps both reports, and a proof may have only one. That rule is in the proof's decoder, so it is not among the things that
jurors only sample. Three of our first ideas were wrong, all found by reading:

- **Drop repeats when listing an item's possible holders.** That meant reading and checking every watched item's reports at
  every turn, and liars can sign any number of items. Now it is done only for an item that is about to be proved.
- **Choose holders first, then read their reports.** A holder can have two, and a second reading could return the other. A liar
  could so make an honest member send a proof with a repeat, and lose its flow. Now they are read once.
- **Keep the reporter with the lowest ticket.** Loud liars would then replace the honest holders, and the proof be ranked with
  their flood. Now the quietest is kept; for a call, the quietest within the sample.

A sampled network estimates a count from how low its holders' tickets are. Liars can hand copies to those of them with the
lowest, and so turn 512 copies into a third of the network. Drawing tickets for copies in place of holders would mend that,
but every role would need the evidence where it now needs an id. We make no estimate: such a count is only a lower bound.

## Cost

Measured with `go test -bench Check ./internal/mail/dkim`, on one core of a busy machine. The holder's signature adds 71 bytes, and a claim's check.

| key | excerpt, bytes | check, µs |
|---|--:|--:|
| Ed25519 | 288 | 71 |
| RSA 1,024 | 445 | 21 |
| RSA 2,048 | 701 | 53 |
| RSA 4,096 | 1,213 | 427 |

OpenDKIM's excerpts, with 2,048 bits, were 667 to 719 bytes. So a report is about ten times a stamp's. We send no tips of
them, which would be eight more copies and a larger slot in every spotter's table; the first listing waits for a bundle instead.
Bundles, proofs and answers were bounded by a number of reports, and are now bounded in bytes too.

By arithmetic, a proof of 1 MiB holds about 1,350 such reports, and T is 1,201 at 400,000 peers. With 4,096 bits it holds
about 810. Sending the key once in a proof would save a third, and is the next thing to do if such a network is wanted.
We have never run this scheme in a sampled network. [Attacking it](breaking-mail.md) has the floods and faults.
