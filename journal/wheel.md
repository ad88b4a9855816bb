# The wheel

**The problem.** A frame takes 40 µs of its two ends, and a loaded peer sent some 350 a second: 1.4% of a core, of a target of 2.5%.
We charged each frame to the urgent messages in it. Among 210 peers under `siege`, reports caused 107 a second, shares 91,
announcements of proofs 39 and of updates 31, and heartbeats 29. We had expected shares to be few.

**The choice.** Reports and shares wait for a slot, as `core/route/wheel.go` says.

## Measured

Simulated with `--calm`, one run each: `siege` for two epochs, with committees of 21. The simulator prices a frame at 17 µs, so it shows under half of the gain in CPU.

| peers | what waits | turn (ms) | frames a second | flag p50, p99 (s) | CPU under load |
|--:|---|--:|--:|--:|--:|
| 84 | nothing | | 307 | 0.61, 1.26 | 4.15% |
| | reports | 500 | 262 | 0.61, 1.13 | 4.06% |
| | **reports and shares** | **500** | **201** | 0.63, 1.17 | 3.91% |
| | reports and shares | 900 | 191 | 0.64, 1.52 | 3.91% |
| 210 | nothing | | 357 | 0.58, 0.94 | 4.55% |
| | reports | 300 | 307 | not run to the end | |
| | reports | 500 | 289 | 0.61, 1.03 | 4.40% |
| | reports | 900 | 281 | not run to the end | |

## Where it departs from the plan

- **The turn is half a second.** Liars are on over half of the paths, so the slowest listings wait for most of a turn. One of 900 ms saved ten frames, and cost 0.35 s.
- **Paths are still drawn at random.** Taking them in the order of their slots is quicker, but a spammer who times a delivery would then choose them.
  Slots are the golden ratio apart instead, which spreads any run of paths evenly.
- **A share waits for its receiver's slot, and not its sender's.** It then needs no frame of its own. Some member has its slot every 24 ms, and knows all that was shared until then.
- **The holder's own path does not wait.** Its member batches the report, and the others' waits suppose that it had it first.
- **A quiet peer has no wheel.** Its messages would each have a frame anyway.
- **Announcements of updates stay urgent.** Where liars cut the tree, they are how an update arrives. We reckon that slots would save 0.1% of a core and cost 130 ms, and did not try it.

## The full turn

Among 1,000 peers a member has 46 links to other committees, and half a second's turn gave each two frames where heartbeats need one.
The 0.35 s that a longer turn had cost was partly the shares', which waited for their receivers' slots. A member gets all that its path brings just after its own slot, so it can share then.

Simulated likewise among 105 peers, for one epoch of 30 s, with seeds 5 and 6:

| turn (ms) | a carrier sends | shares also leave | flag p50 (s) | p99 |
|--:|---|---|--:|--:|
| 500 | a tick after its slot | | 0.75, 0.67 | 1.24, 1.11 |
| 1,000 | the same | | 0.75, 0.69 | 1.37, 1.23 |
| **1,000** | **the same** | **three ticks after** | 0.77, 0.66 | 1.23, 1.18 |
| 1,000 | at its slot | | 0.79, 0.69 | 1.36, 1.29 |
| 1,000 | at its slot | two ticks after | 0.78, 0.71 | 1.33, 1.21 |
| 1,000, and the holder's own path waits | at its slot | two ticks after | 0.81, 0.72 | 1.37, 1.29 |

We had guessed that the tighter timing would be quicker. We suppose that more reports then just miss a frame. The turn is now a second (`e5a10cd0`), which outdates the first and third points above.

## The holder's own path

In a simulated `siege` of 420 peers, each sent 179 frames a second: 68 for heartbeats and slots, 19 on holders' own paths, 16 each for proofs and announcements of updates, 15 for announcements of proofs, and 13 for batches and seals.

The own path had not waited, because its member must have a report before its turn. Turns now come at their seats' slots, so it does, and the batch can share the shares' frame. The steps before a slot also grow with the tick.

Among 126 peers, with seeds 5 and 6, that took frames from 219 and 210 a second to 215 and 204, and p99 from 1.11 and 1.21 s to 1.09 and 1.34 s. A peer there has five other committees. Among 1,000 it has 46, and we reckon on up to 19 frames.
