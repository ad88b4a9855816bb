# Some answers mix two moments (D58)

**Open.** `TestNoAnswerMixesTwoMoments`, in `internal/node/api`, is expected to fail.

**How it showed.** Only in that test, which changes the node between two of a handler's reads. An answer then lacks an entry, and is not stale. Single lookups are right in every order.

**Cause.** The certificate reads the list before the Standing. The whole list and a search read the doubt only before the entries. A search and a scan do not check that the epoch stayed the same.

**No fix has been tried.** Read the Standing first, the doubt afterwards too, and use `inOneEpoch`.

**Found by** a review of the fix for [P28](bug-a-doubt-ended-before-the-gaps-were-shown.md).
