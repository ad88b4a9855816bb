# What a soak found in the protocol with heads

We meant to run 5,000 new seeds after the last change to the node. **That is missed.** A seed costs 8 to 11 s of a core, and the machine was shared with the other checks.
The node also changed once more (`f39bdefb`) while the longest run went on. Seeds that were still running at a stop are not counted.

| commit | seeds from | finished | failed |
|---|--:|--:|---|
| `5c2b403c`, under the profiler | 8,000,001 | 24 | |
| `5c2b403c` | 8,100,001 | 280 | 8100191 |
| `5c2b403c`, with `--rosters` | 8,200,001 | 28 | |
| `71273d88`, with the change of `49c52152` | 8,110,001 | 275 | 8110249 |
| `385cf999` | 8,120,001 | 223 | 8120105 |
| `0f7985db`, in shares of 20 | 8,300,001 | 1,646 | 8300796, 8301444, 8301476 |
| `43df916e`, in shares of 20 | 8,310,001 | 408 | 8310321 |

## The failures

In none was anything falsely listed or denied, or a saved report lost.

| seeds | what happened | cause | now |
|---|---|---|---|
| 8100191 | a count came 3 s late | liars who echoed late were the median mate in half of a jury | **open:** [A130](bugs/liars-slow-a-committees-tempo.md), after two fixes that failed |
| 8120105 | no listing lasted an unbroken epoch | most peers doubted after each of two roster changes | **open:** [T130](bugs/all-doubt-after-a-roster-change.md) |
| 8300796, 8301476, 8310321 | peers said `stale` for up to four epochs | a fifth of the peers restarted or were wiped, and liars gave no votes. That left 15 sound witnesses of 31, 14 of 29 and 9 of 19: one too few, so only bare heads came | [N85](bugs/a-power-cut-leaves-nodes-in-doubt.md). The checker's excuse for it begins one peer later |
| 8110249 | no listing lasted an unbroken epoch | the checker: it counted peers that were leaving by its own clock, and theirs were up to 2 s fast | mended in `c69a3342` |
| 8301444 | a listing expired before its epoch was out | the checker: it dates claims by its own clock, and so had them fall due again after a heal. Their holders' sound clocks had been in the epoch before, so they were no longer held | **open,** in the checker's `stillHeld` |

## Fuzzing

All 49 targets passed: for 10 s each at `d60583e2`, and for 30 s each at `0f7985db`, with 12 million inputs.
Eleven got under 10,000 inputs then, as the machine was full. They passed another 30 s at the usual priority, where four still got under 10,000.

## Its cost

Peers take two thirds of a seed's time, and the simulator about a tenth. Huge pages (`b528c506`) took 9% off fourteen seeds, whose summaries stayed the same.
