# `popular` means that liars alone could not have done it

## The problem

A trial with seven operators, who followed the guide, found three faults with one cause. The default was stamps, [since four liars can list any claim](bugs/claims-were-the-default.md).
Only stamped mail counted, so all seven needed a source's key and one shared secret, and any one of those keys could list anything. A member who joined later was told that it counted, and did not.
And `roster show` printed the same, digest included, for a network with an extra source and an extra authority.

## Options

| | |
|---|---|
| Keep stamps, and require several sources | Built, for networks that have sources. As the default it still needs the secret, and five votes before a joiner counts |
| Claims, with `need` raised above a third | Safe, but among 1,000 nothing under 335 holders would be listed at all, and promise 1 is owed from 4 |
| **Claims, with two statuses** | Chosen. Promise 1 keeps its threshold, and promise 2 holds of the status that can refuse mail |
| The jury signs the status | Not built. The count is signed already and everyone has the rosters, so it would change the wire and the log for nothing |

## What we found on the way

- **A third plus the rare share is not enough where counts are estimated.** From 1,025 peers a count comes from 384 tickets, and is off by 5% on average. The liars' own count would be over that bar for nearly half of all fingerprints.
  The bar is a third higher there. In 20,000 draws at each of 1,200, 10,000 and 100,000 peers, a third of the peers never reached it, and two thirds always did.
- **A count spans two epochs, so it can span two rosters.** If four liars of twelve are replaced by four others, eight can claim together. The first epoch of a version has its own bar.
- **The ladder could hide a crossing.** Among 100 the bar is 35, and the rungs are 34 and 36. The bar is now a rung. A recount could also wait half an epoch; one that crosses does not.
- **Liars could have lowered a score.** An item that was popular yesterday scores 2 from memory. If a present `reported` listing hid that memory, four claims would make it 1, and no hit. So a reported item is looked up in the memory too.
- **A note has no room for a status,** being a hash and a time, and the stored files must open as they are. A reported listing is noted under another hash. An unlisted claim then costs two searches.
- **A juror chooses holders without seeing their sources.** Sending sources in offers would have changed the wire. The member instead moves one holder of each needed source to the front of whatever order it has, so every way of cutting a proof keeps them.
- **The policy records distrust, not trust,** in two bytes of the quorum that were always zero. So every existing genesis and roster keeps its bytes, its hash and its meaning.

## What it does not do

- A certificate has no stamps, as jurors keep none. `explain --out` takes them from the item's tally, which a follower cannot ask for. `verify` says which of the two it was given.
- A lying source still lowers the price of a false listing, from four real deliveries to one through each further source.
- A member keeps one report for each holder and epoch. If a relay has two gateways, only the first stamp counts towards the sources.
- No juror holds a pulse up for a recount. So a node can say `reported` of an item that has crossed, without being stale, for as long as promise 1 allows a count to be late.
