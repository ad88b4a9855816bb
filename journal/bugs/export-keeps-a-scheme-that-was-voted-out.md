# `export` kept a scheme that was voted out (F7)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** After `vote schemes stamp`, the file still had a listing by claims as remembered.

**Cause.** Only the popular part went by the network's schemes.

**Fix.** Names of other schemes are dropped, with their hashes.

**A hash with no name** does not show its scheme, and a node had only a hash of each listing that it fetched. Summaries now have [whole items](../notes-have-whole-items.md).

**What remains.** The hashes that [still have no name](../../docs/acting.md) stay for up to a week. A reader that looks only under the network's schemes never meets them. To drop all hashes from before the vote would lose true listings of the other scheme.

**Tests.** `TestASchemeThatWasVotedOutIsLeftOut` (internal/export), and `TestAFetchedListingOfASchemeThatWasVotedOutIsLeftOut` (e2e/mail).
