# A summary's notes have whole items

**The problem.** A note had 8 bytes of its item's hash. So a node that fetched a past listing could answer a lookup of it, but knew neither its scheme nor its fingerprint. `export` kept it after its scheme was voted out ([F7](bugs/export-keeps-a-scheme-that-was-voted-out.md)), and the name above it in the DNS did not exist ([X7](bugs/a-name-above-a-listed-one-is-nxdomain.md)).

| option | |
|---|---|
| Ask any member for names, and check them against the hashes | It needs no new form, and would serve old summaries too. But among 20 million notes a liar finds a false name for one in 2^40 tries, and `export` would then leave the true one out |
| Add only the scheme, and a tag of the ending | About 5 bytes a note. It mends both bugs, but the tags need an index of their own, and `export` still has no fingerprint |
| **The whole item** | A note of a fingerprint of 20 bytes grows from about 11 bytes to 25 |

We built only the last. The walk hands each name to the spool that already has the node's own.

**Costs.** With the old pace and budget, a million listings were not fetched in the two minutes that `TestMailIsNotClearedWhileABusyNetworksListingsAreFetched` allows, and the archive kept one volume where it had kept three. So the walk now takes 256 KiB a second, and the archive 512 MiB. Both are twice as much as before.

**Stored summaries** open as they are, since a byte in each says which form it has. A node that crashed just before its upgrade has heads in its log whose summaries it had not written. It tries both forms for those (`TestTheSummariesOfAHeadAreHandedOverInItsOwnForm`).
