# A crowded machine's tick

**The problem.** A machine that was just full collapsed. Nothing gave way until ticks were 150 ms apart, and by then lateness had made more work: asks, seals and heads.
The pace holds back mail, but about half of what a peer costs does not shrink with its mail.

**The choice.** A node measures how long each tick waits for a core. Liars cannot feign that on a machine with room.
At a mean of 12 ms it ticks every 100 ms, and its mail is synced with the next update. At 6 ms it stops. Each node decides alone, so only as many give way as must.

## Measured

Half of 84 real nodes ticked every 100 ms, in both orders. They took 2.37% of a core for 2.67%: a third of the gain in frames, a third in the core, and the rest in waking and signatures.
Mail causes 3.6 of six syncs a second, which we reckon at 0.11% more.

Then `siege`, with two networks side by side on two cores each. One run of each pair; other work shared the machine, so compare only within a row.

| peers | flag p50, p99 (s): neither | the longer tick | and shared syncs |
|--:|--:|--:|--:|
| 63 | 2.0, 5.5 | 1.5, 4.4 | |
| 66 | 3.6, 29.9; 4 items late | | 2.7, 7.1 |
| 68 | 4.4, 26.2 | 2.0, 7.3 | |
| 68 | | 2.5, 7.3 | 1.3, 4.6 |
| 147, on four cores, in turn | 13, 52; 91 items late | 11, 28; 25 items late | |

So it moves the edge by about a tenth. It does not save a machine that is well over that.
With 63 peers on two cores, `churn` kept every promise. `hostile`, which takes three cores, broke promise 1 and was often stale, but lost and falsified nothing. On four it kept them all, at a p99 of 10.6 s.

## Options not taken

- **Always sharing syncs** would make every client wait 200 ms, where it waits 2.
- **Going by how long syncs take** would do that to any client on a spinning disk.
- **Waking only for urgent frames.** Over 40 of those come in a second.

A client that sends call after call would get only two a second on a crowded machine. So a call that comes within a tick of a sync still gets its own. Only the row of 66 has that rule.
