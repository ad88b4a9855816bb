# An overload stopped all flagging (Y67)

**Found by** the developer of [the rule for late counts](nodes-were-current-while-counting-was-behind.md), as its cost.

**How it showed.** While counting was behind, or a jury stalled, nodes said only `stale`, even of items that they listed. No mail was scored.

**Cause.** A node had one way to be stale. But these nodes have every listing and clearing, and lack only what has yet to be counted.

**Fix.** Such a node still says `stale`, and adds `remembered` for an item that is or was popular. That has no count, scores 2 and refuses no mail, and every connector knows it already.
We did not give `popular` with `"stale": true`. A listed item must have a `count`, and a client that reads only the status would take that for sure.

**Attacked.** A model that tested this on real processes, and had not written it, found that members still flagged nothing after a general cut (Y67). They asked for missed rosters only once they were no longer stale. They now ask as soon as they are in touch.

**Tests.** `TestWhatWasPopularIsStillFlaggedWhileCountingIsBehind` (internal/node/api), `TestClearingsAreKeptUpWhileCountingIsBehind` and `TestAMemberThatWasAwayAsksForRostersThoughCountingIsBehind` (internal/node).

**Cost.** None. Mail that is only `reported` still scores nothing meanwhile, and `watch` and `export` wait.
