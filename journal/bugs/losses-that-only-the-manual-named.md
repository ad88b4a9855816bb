# Losses that only the manual named (K310, K311, K314, K318, K322, K324, K325)

**Open, with no test.** **Found by** a model that read the manual and the journal, and had not written the code: see [its list](../at-255bbc7b/known.md). They were not among the known issues.
Each is still stated by the page below. We have not run them.

| | cause | where it is stated |
|---|---|---|
| K310 | Only its holder can draw a claim again, or sign it with a new key. | [the shelves](../../docs/shelves.md) |
| K311 | The import's sync empties the damaged ring before the list has noted the damage. | [the journal](../shelves.md#the-importer) |
| K314 | Those calls do not wait for the disk, and a milter's waiting mail needs a folder with room. | [the promises](../../docs/promises.md), and [running a node](../../docs/running.md) |
| K318 | A sweep's only state is keywords, which it takes off after the move. The node keeps a message's ids for a week. | [sweeping](../../docs/sweep.md#limits) |
| K322 | The protocol has no message that takes a report back. Dovecot's recipe cannot tell an import from a reader's upload. | [reporting spam](../../docs/spam.md) |
| K324 | A hash does not show its scheme, and an exported file does not expire. | [acting on the list](../../docs/acting.md) |
| K325 | After a restart the milter knows a host only by one address or its name. Without the DNS, no signature can be checked. | [Postfix](../../docs/postfix.md), and [wanted mail](../../docs/wanted-mail.md) |

K307, from the same list, is mail that comes over 2,016 epochs late, or after its earlier copies were dropped. [The limits](../../docs/limits.md#less-than-the-goal) have it.
