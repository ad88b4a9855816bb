# An unreadable shelf stopped counting, while mail was still confirmed (V302)

**Fixed.** **Found by** a model that reviewed the design and had not written the code. It gave one old shelf of a real node another owner.

The node froze for 30 s. It then called itself current, and answered 200 to mail that it never sent, so an item with four holders stayed `not_popular`.

**Cause.** A failed read was taken for damage. The plane does nothing else while it repairs damage, and a rewrite waited for ever for the shelf. Mail was admitted by another state, which said that the disk worked.

**Fix.** The store fails the disk on any error that reaches it from a shelf. The node has waited 30 s by then, and has turned bad pages into damage. A failed disk refuses mail, and writes nothing more.

| option | outcome |
|---|---|
| Drop the shelf as lost, and refill it | Not built. Its unsent reports are nowhere else, and one wrong `chown` on every machine would destroy saved ones too |
| Fail the disk once a repair has stalled | Not built. The loss is on the disk by then, so a mended file would still cost a refill |
| **Fail the disk at the read** | Kept. After a `chown` and a restart nothing is lost, and the member vouches as before |

**Cost.** The node is stale until its operator acts.

**The same kind, by reading.**

- While one shelf was being repaired, clients read another at the offsets from before its rewrite. Tables are now forgotten after each rewrite.
- During a repair, receipts and answers piled up with no bound, and the node's own tallies never ended. It now takes only the answers to those.
- A statement that a full backlog refused was never written. A release or a repair could then drop rows that the disk still vouched for. It is now tried in every tick, and rewrites wait for it.
- A detour was lost if its mark could not be logged. It is tried again. That has no test of its own.

We left one: a neighbour's empty pages can make a table and a file for each of 2,016 past epochs. That is as many as honest mail makes.

**Tests.** `TestAMemberThatCannotReadAShelfRefusesMailAndLosesNothing`, and those in `core/plane/repair_test.go`.
`TestAShelfThatCannotBeReadFailsTheDiskAndLosesNothing` replaces `TestARewriteWaitsForADiskThatGivesErrors`, which wanted the waiting. It asks for the same whole rewrite, after a start.
