# A slice of 400,000 peers

Nobody had run the second protocol with three hops, eight juries and a fifth of the holders reporting. The whole simulator takes 14 s for
each second of 1,000 peers, so it could not. [docs/scale.md](../docs/scale.md) has the results. All figures here are simulated, unless they say arithmetic.

## What to run

| option | |
|---|---|
| a second simulator, as for the first protocol | It was 3,000 lines, had no limits on CPU or bandwidth, and drifted from the first. |
| every neighbour of the slice as a light process | 640 peers have about 40,000 other neighbours. Their ticks alone would be 800,000 events a second (arithmetic). |
| **one model for all other peers, inside the simulator** | Chosen. Peers that run keep the simulator's links, limits, prices, disks and liars. |

It came to 1,200 lines, where we had hoped for 800. It is slow, at 7 to 20 s for a simulated second, because 320 jurors each check 4,000 reports a second.
So runs cover under a minute of a five-minute epoch, and have few items.

Two mistakes of ours:
- The first audit of promise 3 took the median of a committee's tallies. It failed at 1,000 peers, at a committee where 13 of 22 members lie and so
  choose the median. It now asks what the lab's checker asks: every saved report is among the tally's holders, no honest member counts too many, and the median is right unless liars gave half of it.
- Peers that run but get no mail sent no reports, so at 1,000 peers a third of the load was missing.

## Junk stopped the jury

Under `junk` at 400,000, a juror is sent 550 proofs of 16 kB a second, can verify 90, and has room for 129 to wait. Junk and mail have the same price at first, and among
equal prices the oldest went first and was dropped first. So each juror verified a different eighth. A proposal named some 130 proofs that most voters had
dropped, they could not fetch them in a ballot's life, and one missing entry sinks a proposal. Later ranks then added their own.

We had expected trouble from the ration and from `params.TickReports`. Neither was the cause: the jury verified enough, but not the same.

The fix has two parts, which we tried only together. Among equal prices the lowest name goes first, and is dropped last, so jurors choose alike.
A proof that a proposal demands is kept though the queue is full.

| `junk` at 400,000, with 80 jurors | before | after |
|---|--:|--:|
| real items listed | 8 of 242, after 30 s | 185 of 263, after 42 s |
| cases that wait at the proposer | 735 after 8 s, and 2,311 after 30 s | 158 after 9 s, in a trial of the same rule |

So the jury works, but the target of 20 s is **missed**: the median from a proof is 8.2 s, and three items in ten are not listed by the end. We have not traced those. Jurors' links are
full, and inboxes and carriers drop proofs without regard to price, which is the first thing to look at.

`tallylab soak --seeds 100` passes with it. Liars can grind names, and so win the ties, until their holders' levels make junk an eighth dearer. We have not played that.

## Still open

- **Nothing bounds a juror's cases.** While proposals sank, they grew by 2.3 MB a second.
- **Junk fills a juror's link.** Only offering holders' names on the last hop, before the proof, would cut the bytes.
- **Provers hardly ration retries there.** A committee sees 0.44 junk items a second, which adds 0.2 to a liar's level with each try. So about 20 tries pass (arithmetic).
- **A flood aimed at one committee holds up its items.** Neither of two was listed in 35 s. A member's queues are fair to links and seats, and liars from all over the network are on every link. So
  junk takes the member's allowances for shares and batches, and no member gathers enough reports. Pricing reports by their holders, as proofs are, is the next thing to try.
- **A proposer sends 2 to 3 MB/s at every size.** It sends each juror both the proposal and the update, which has the same entries.
- **Recounts are about half of a juror's bytes.**
