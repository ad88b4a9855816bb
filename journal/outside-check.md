# An outside check of the second protocol

**Problem.** The lab's player and checker were ported by the models that wrote the core, so they may share its blind spots.

**What was done.** A model that had read only the documents wrote [a client, faults and a checker](../contrib/outside-check) in Python.
Unlike the lab, which audits after the trace, it asks for tallies all through the faults. That is where it found something.

**Found, and fixed.** A node could answer a tally with `"stale": false` and no holders, for a report that was saved. Nothing was lost; the answer was a guess.

| how | cause | fix |
|---|---|---|
| asked in a cut, answered after the heal | questions are sent once, and `stale` was read only at the end | stale if it was at either end |
| asked just after a pause of 2.5 s | no answer came, though the node was not stale. We did not find out where they were lost | stale if no member answered |

Calling every tally without a majority stale was the simpler rule. But liars who hold a committee could then hide its holders from a client that skips stale answers.

A third bug showed 6 s into a cut into halves. Members that were still connected, but heard only a minority of their mates, signed a count of 0 for a report that the other side had saved.
Such a member now signs nothing. Making it fall behind would have done too, but then honest members of a committee whose liars are silent would never be `ready`.

**Found, and [mended later](failed-home.md).** With a whole home committee paused, an item's earlier holders were there and its later ones at a fallback, so promise 1 broke.

**One check was wrong, and was replaced.** `signed` first held that no member ever signs a count without a saved report. Two runs broke that: six members 2.5 s into a cut,
and one that woke from a pause and answered a waiting question before a waiting batch. None had signed for the report, and none could know of it.
The check now excuses a member that did not sign, for the first 5 s of its cut or pause. In return it holds the majority's count to every saved report, with no excuse.

**Not shown.** It has no liars, and its kills leave the kernel's cache intact.
