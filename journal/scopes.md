# Scopes: clones against many domains

A clone of a newsletter has the newsletter's [keys](../docs/keys.md), so a spammer could get it marked. Hashing the DKIM-aligned From domain into the key stops that,
but lets a spammer split a campaign's count among many cheap domains. We built both ways, and later two more.

## From one message alone

- **A scope for each domain,** in commit `1c48b07`.
- **One scope for all signed mail** and another for the rest, in `2f8bfd8`.

`tallylab score` measured each with version 2 of the recipe, on the later halves of both corpora. Except in the first row the signers are made up, and none is known to the relay.

| | a scope for each domain | **signed or not** |
|---|--:|--:|
| recall on pot, as it was really signed | 35.7% | 36.1% |
| recall if no spam is signed | 34.5% | 34.5% |
| if each spam is signed by a new domain | 0 | 34.5% |
| if every other spam is | 11.4% | 22.5% |
| signed ham marked after an unsigned clone | 0 | 0 |
| after a clone that another domain signs | 0 | 94%: all that has a key |

**We first chose signed or not.** With a scope for each domain, subdomains cost nothing and defeat the whole system. The harm in the other way is narrower. It touches only relays that do not yet know
the sender, and adds a score. And a domain's own scope would protect little at those relays: a large newsletter lists itself there, and T liars can list any key.

But a signed clone then marked any newsletter for the month that it takes to become known, and signed senders who use one template shared a key.

## With links and the relay's memory

Two things tell a newsletter from a copy that another domain signs. It **names** its signer, in a link or its text: 95% of sa's 204 newsletters do.
And its sender is **familiar**: the relay accepted it unmarked on an earlier day. A spammer's new domain never is. We had dismissed the first because spammers can link to their own domains too,
but that objects only to giving such mail a scope for each domain. Both designs below give a familiar sender its own scope. They differ on a stranger that names itself.

- **Its own scope too,** in the commit "Try a scope of its own for a sender that is familiar, or that its mail names".
- **One scope for all such strangers,** in the next.

Measured with version 3. Recall is on pot's later half; the newsletters are from both halves of sa, taken as signed. Pairs are for a relay that has had no mail, and one that has had the earlier ham.

| | signed or not | its own scope | **one for all** |
|---|--:|--:|--:|
| recall as really signed | 38.0% | 37.8% | 37.8% |
| if no spam is signed, or each by a new domain | 39.4% | 39.4% | 39.4% |
| if each also links to its new domain | 39.4% | **0.03%** | 39.4% |
| if spam takes those three forms in turn | 28.9% | 14.5% | 21.2% |
| newsletters marked after a signed clone | 100%, 100% | 5%, 3% | 5%, 3% |
| after one that also links to its signer | 100%, 100% | 0, 0 | **94%, 23%** |

**No design clears both bold cells.** Take a text that many new domains send, each linking to itself, and one more such copy from a domain D that no relay has seen. In one world D is an honest newsletter,
and the others cloned it. In another the spammer owns D as well. Every message, signature, report and listing is the same in both, so a relay must do the same in both. Order does not help: D's copy may be the first
of the campaign, and the next issue of a newsletter comes after its clones. Only a past tells them apart, and D has none.

**We chose one for all, with a weak mark.** Its own scope costs nothing on pot, but sending from many domains that each link to themselves is an ordinary way to spam, and it would hide that wholly, at every relay.
One for all fails only until a relay has once accepted the sender. To harm wanted mail as little as that allows, a mark in the doubtful scope scores 1, not 3, and at worst defers.
**The price** is that real spam in that scope scores 1 too, even from a single domain, and that a spammer has three scopes to spread over, not two.

**Why an earlier day.** Were any earlier message enough, the first copies of a campaign would make its domain familiar at once, and split its count. Letting pot's signers become familiar, as if one relay had all its mail,
cost 0.4 points of recall on the earlier half and none on the later. A familiar sender's scope is its registered domain's, so subdomains gain nothing.

## Also considered

- **Unsigned mail looks up the signed keys too.** Measured on the earlier halves: with every other spam signed, recall rose from 25.6% to 27.9%, and as really signed it did not move.
  But a forwarded copy of any listed newsletter would be marked, even a known sender's. We dropped it.
- **Signed mail that does not name its signer is counted with unsigned mail.** On the earlier halves, recall on pot rose by 0.8 points, and twins from 93.7% to 94.4%. But the cheapest clone, an unsigned one,
  would mark a newsletter whose links all go through a mailing service. We dropped it.
- **Mark only if the signer's own scope is listed too.** Not built: one domain among many never reaches that, so it is a scope for each domain again.
- **List-Id as a way to name the signer.** Not built: no key depends on the header, and the links cover nearly all.
