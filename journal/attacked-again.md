# A second attack on the second protocol

Someone who had written none of the core read it, and played liars by hand. All figures are measured, among simulated peers.

## Checksums that cancel

Two peers compared the XOR of the names that they held of an epoch. A name has 128 bits, so among any 129 names are some whose XOR is zero,
and Gaussian elimination finds them at once. An epoch has about 1,500 updates. A liar that reached a peer first after a cut gave it all
that it had missed but those. Its checksum was then its neighbours', they offered it nothing, and **it listed 143 items of 200 and was not stale.**
Batches are compared by the same code, so a member could have been made to sign a low count. No soak could find this: it takes a liar that does algebra.

| option | |
|---|---|
| A sum modulo 2¹²⁸ | Harder, but subset sums with so many terms are solved too. |
| Hash each name with the Summary's nonce | Every comparison would read every name, and the nonce would have to be secret. |
| **SHA-256 of the sorted names, kept until they change** | Only the epochs that have changed are sorted again. |

## Entries that stop being news

A juror verified only a few demanded proofs of what was already listed, to ration hoarded updates. A lying juror used that ration up.
It then gave the other proposers junk for this epoch, and let out its own update of the same junk for the last epoch, which covers it.
Their voters would not verify that entry, so every proposal of recounts sank. **A count stayed at 4 of 23 for the 30 s that we watched.**
Our first tries failed, because their junk was loud, and a proposer parts that from quiet entries once proposals sink.

A ration for each rank would not help, since the junk is in honest ranks' proposals. Now a proposer drops what is listed before it proposes, and a voter verifies,
with what is left of its tick, any demanded proof of an item that was listed in the last 8 to 16 s. The recount takes 1.8 s.
That lets liars hoard more updates. By our reading they already could, by having two epochs' entries certified while both are news.

## A request on the wrong path

A member of a short committee serves two paths. A juror could request an offered proof on the other one. The proof then went to a peer that does not end
that path, for which the next peer bans its sender. Both ends of a request must now serve its path.

## A large relay's own reports, replayed

A full member has room for 33 times the mean from each holder. Liars can send any report to its five fallbacks, so a relay's room went six times as fast:
**a member stored 456 of the 2,280 reports** of a relay with 30 times the mean. Reports at a fallback are now counted apart. The same room for them
would have nearly doubled what liars can make a member store, so they have a fifth of it.

## Decoy holders: open

Among 99 peers that plan for 10 listings a second, 32 liars flooded the jury only, and then claimed a real item of 4 holders. Its members took them for the quietest holders.
The item was listed after 13 to 16 s, and after 0.55 s if they did not claim it. We expected it to be buried, and did not get that.
A cure would be to offer all holders on a retry, and let the juror choose by its own levels.
