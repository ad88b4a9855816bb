# The wheel

**The problem.** A frame takes 40 µs of its two ends, and a loaded peer sent some 350 a second: 1.4% of a core, of a target of 2.5%.
We charged each frame to the urgent messages in it. Among 210 peers under `siege`, reports caused 107 a second, shares 91,
announcements of proofs 39 and of updates 31, and heartbeats 29. We had expected shares to be few.

**The choice.** Reports and shares wait for a slot, as [core.md](../docs/core.md#the-wheel) says.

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
