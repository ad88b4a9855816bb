# Scopes: clones against many domains

A clone of a newsletter has the newsletter's [keys](../docs/keys.md), so a spammer could get it marked. Hashing the DKIM-aligned From domain into the key stops that,
but lets a spammer split a campaign's count among many cheap domains. We built both ways.

- **A scope for each domain,** in commit `1c48b07`.
- **One scope for all signed mail** and another for the rest, in `2f8bfd8`.

`tallylab score` measured each with the final recipe, on the later halves of both corpora. Except in the first row the signers are made up, and none is known to the relay.

| | a scope for each domain | **signed or not** |
|---|--:|--:|
| recall on pot, as it was really signed | 35.7% | 36.1% |
| recall if no spam is signed | 34.5% | 34.5% |
| if each spam is signed by a new domain | 0 | 34.5% |
| if every other spam is | 11.4% | 22.5% |
| signed ham marked after an unsigned clone | 0 | 0 |
| after a clone that another domain signs | 0 | 94%: all that has a key |

Neither does both, and no rule that looks only at one message can. A signed clone and a campaign from many domains are the same thing to it: one text under several signatures.
Only the relay's memory of senders tells them apart.

**We chose signed or not.** With a scope for each domain, subdomains cost nothing and defeat the whole system. The harm in the other way is narrower. It touches only relays that do not yet know
the sender, and adds a score. And a domain's own scope would protect little at those relays: a large newsletter lists itself there, and T liars can list any key.

**The price.** A signed clone does get a newsletter marked at a relay that does not know it. Signed senders who use one template share a key.
And signing half of a campaign halves its count.

## Also considered

- **Unsigned mail looks up the signed keys too.** Measured on the earlier halves: with every other spam signed, recall rose from 25.6% to 27.9%, and as really signed it did not move.
  But a forwarded copy of any listed newsletter would be marked, even a known sender's. We dropped it.
- **A scope of its own for mail that links to its signer's domain.** Not built: spammers can link to their own domains too.
- **No scopes.** That is the second row, 1.2 points more on pot than as really signed. But the cheapest clone, an unsigned one, would then work.
