# A newcomer's drawn claim met none of two versions before (T19, T28)

**Tests:** `TestANewcomersDrawnClaimMeetsThoseOfTwoVersionsBefore` and `TestANewcomersClaimMeetsThoseBeforeThoughOnlyALaterVersionDraws` (T28), in `internal/lab/ambush`, and `TestAVersionThatDrawsTakesTheNewcomersClaimsOfAnyLaterOne`, in `internal/rules`.

**How it showed.** As in [S32](drawn-claims-did-not-meet-after-two-late-versions.md), a claim was saved under version 1, its holder went down, and versions 2 and 3 spread late together.
One of the three later holders was new in version 3. The item was never listed.

**Cause.** A version knew the keys and seed of its direct successor alone, so the newcomer had no claim that was true under version 1.

**Fix.** A version takes the claims of every later one's newcomers, under the key and seed of the version that each joined (`Version.NewcomersKey`). So each still has one lot there, which it could not choose.
All holders now copy back to every open version by one rule. The test of whether a version "may have come late" is gone: a newcomer that had it early could not tell.

**What failed on the way (T28).** At first a version took them only if it or the newcomer's own version drew. That missed the case in which only a third one does. Peers that lack the third must give the same verdict, so now every version takes them.

**Cost.** It changes which reports are true. A node from before this fix takes such a claim for a forgery, and ignores that kind of message from its neighbour for a minute.

**Found by** a tester of the fix for S31, on real processes. T28 was found by a simulation of random roster changes.
