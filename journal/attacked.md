# Attacking the second protocol

A reader who had written none of the second protocol went through its specification and its core, looking for
ways to break it. Each suspicion was tried against real peers, with liars played by hand. The tests that were kept are
`internal/core/peer/ambush_*_test.go`, and one in `gossip`; each failed before its fix. Figures are measured, among seven peers
with one or two liars, unless they say otherwise.

## What broke

| attack | what happened | the rule now |
|---|---|---|
| A proposer dates its updates 8.9 s back, as far as jurors allow. | Each told the jury that it was at work, and made no list current. **One liar made the honest peers stale.** | Only an update under 4.5 s old puts off the jury's next. |
| A liar collects members' signed counts of 0, and later answers another peer's question with them. | **A signed majority for 0, with three reports saved.** | A tally signs the question's nonce. |
| A juror proposes what the last epoch listed, again and again, with the old proofs. | Each verification was charged to the honest holders, who became too loud. **A new campaign waited 102 s**, with epochs of 60 s. | A proof that is no news is charged to nobody, and is verified last. |
| A neighbour offers a restarted peer one update under thousands of names, and serves each in time. | The peer waited for it, and was still stale after a minute. | Once level with most neighbours, a peer waits only while new updates come. |
| A liar changes the item in a question, and passes it to its mates. | Their true answers looked false. The asker banned the honest members, and got no tally. | An answer repeats its question. |
| A liar sends every member another holder's report as a retry. | It took the place of the holder's own in the queue, and the report was not saved within the epoch. | Only the holder may retry. |
| A liar has members carry true recounts to their mates; or tells them that their mates lack a report. | Recounts, or copies, filled the links, and batches waited behind them. | A proof must be for the end of its path. A link's window is shared among kinds. |
| A mate makes 100,000 batches of one report. | Offers overflowed, so each comparison ended in another: 1.2 GB of announcements in a minute, and a restarted member did not catch up. | Repeated comparisons wait for each other. That alone gave 0.55 GB, and the member caught up. A tiny batch also costs more quota now. |

The first and third have one cause: a signal that was meant to come from honest work could be produced by a liar
at no cost. Both fixes ask whether the thing was of any use.

## What did not

- **Junk proofs shown only to the first proposers,** so that every voter must fetch them and real entries wait in the same
  proposals. Real items were listed in 0.5 to 0.7 s with no junk, and in at most 2.7 s with 800 junk proofs a second, among 60 peers.
  Among 210 peers, with 300 a second, the longest was 1.8 s. I had expected proposals to expire.
- By reading only, I found no way to list an item without `need` true reports, to take an epoch back, or to cause a panic;
  and no other way to have one honest peer ban another.
- Of the link layer I read the lobby, framing and redialling, and found only the cost of tiny messages below. I did not read the handshake, or attack real sockets.
- Roster changes were read, and not attacked.

## What is open

- **Hoarded updates.** Lying proposers collect votes, keep the certificates, and release them all at once. Every peer then falls behind its neighbours:
  5,948 updates made all stale for 11 s. Peers now pass on no old update that adds nothing, which ends that form. But each listed item has a true proof for the
  next epoch, which nobody honest proposes, and which does add something. With one in each update, 5,327 made all stale for 10 s. Dismissing those too left 9 s, since liars can
  wait for the first entry to expire. The cure is for jurors to refuse entries that are no news, at the risk of sinking an honest proposal that races an update.
- **Reports and shares have no quota.** Only the queues' work bounds them: by arithmetic, over 1 GB of index from liars who make true reports at will.
- **Batches have no author,** so quotas are kept by link, and liars can spend those of the honest mates who pass their batches on.
- **Reading frames is outside a tick's budget.** 256 KB of four-byte messages from each of 21 links took 0.35 s.
- **Each liar that ranks before the first honest proposer can put off an idle jury's update once.** By arithmetic, three are enough to make peers stale at a round trip of 300 ms.
- **A receipt may have any number of digests,** so a committee of liars can have a holder log 2 MiB for each report that is at home there. I tried refusing more than a batch has,
  and took that back: two of the lab's attacks send such receipts, and expect them to be read.
- **A proof's key is 12 bytes.** Two items with one key take 2⁴⁸ hashes to find, and would sink the proposals that name either. Not tried.
