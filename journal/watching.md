# Watching, exporting and monitoring

**The problem.** In a trial with seven operators, 236 spams were delivered and listed later, and the headers led to only 188. Remembered listings could not be enumerated. A milter and an authority were stopped for twelve minutes, and no alert fired.

The options below were weighed by argument, and only the chosen ones built.

## Finding earlier copies

| option | |
|---|---|
| a ring in the node's memory | about 15 MB for 50,000 messages, whether or not anybody watches; lost at a restart |
| in the milter | it keeps nothing, may not write, and a site can have several |
| **lines in numbered files, with an index built on demand** | costs nothing but a write a second until somebody asks; then 4 bytes a key |

With 250,000 messages the first search took 71 ms and later ones 2.4 ms; with 1,000, 0.6 ms (`BenchmarkFind`).
Only keys that can mark are kept. With traits too, a listed subject would have a script move innocent mail.
A search waits for lookups that are under way, or the very copy that completes a count could be missed.
A copy is noted when it is scanned, not when it is finally accepted: only signed mail is confirmed, and a content filter changes the queue id. One too many is found in no mailbox; one too few stays in one.

## Exporting what is remembered

We had assumed that past listings could be read back. They are hashes of eight bytes, and so are those that a node fetches.

| option | |
|---|---|
| export only hashes | whole and simplest, but no stock client of a DNS list could use it |
| store fingerprints in the notes | nearly triples the notes and the fetches, and the release's notes would still have none |
| `export` takes names from its last file | free for the node, but a first run has none |
| **spool the names beside the notes, and export a hash where there is none** | whole, and by fingerprint on a node that has been running |

The notes alone decide what is exported, so a damaged or old name adds nothing. The command joins the two, so that the node holds only a page.

## Metrics and alerts

The ports are off unless named, as two milters on one machine would collide; the units name them.
"Not counted" is a share over an hour, and not the status's word on the latest message, which flaps. It counts what a node that is off the roster discards without an error.
An authority counts a colleague as a voter only if that is not waking: one that answers but waits for another makes no quorum.

## A site with several hosts

One milter for all hosts needs no token, and keeps a source's key on one machine. A milter on each, with `--api`, also counts once, but needs both everywhere.
Neither fails over. Two members that count as one would need an operator's id in the roster and in every proof.
