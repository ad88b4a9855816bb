# A long fetch of past listings answers no unlisted mail (U34): open

**Found by** two models that had not written the code. One audited the fault tests, and one tried the faults that the known issues lacked.

**How it showed.** A test had wanted a quarter of other mail answered halfway through a fetch, and [was weakened](../ported-tests.md). With that condition back, none of 200 letters was answered.
On real processes, a wiped member said `memory_unread` for 17 s, with 250,000 listings.

**Cause.** Every hash is in doubt until the walk through past summaries has ended.

**Not tried.** Fetch by ranges of hashes, or faster from idle members. A node is at least [no longer `ready`](disks-replaced-in-turn-lost-past-listings.md) meanwhile.

**Expected to fail:** `TestSomeMailIsAnsweredHalfwayThroughALongFetch` (internal/node/remember), which has the old moment and limit.
