# Cleared mail was marked again while its node was stale (C300)

**Found by** a model that had not written the code.

**How it showed.** The site's own evidence scored about 400 copies of a cleared newsletter in a cut of 15 s, and `watch` named it.

**Cause.** A lookup hides a clearing while the node is out of touch, and the site's evidence asked by a lookup.

**Fix.** The [one verdict](../one-verdict.md) asks the book. If that covers the message, a stale node says `stale`, with no score.

**Cost.** If a clearing is undone during a cut, the site's evidence scores again only after it.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`.
