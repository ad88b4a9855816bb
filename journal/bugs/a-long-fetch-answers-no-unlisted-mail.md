# A long fetch of past listings answers no unlisted mail (U34): open

**Found by** two models that had not written the code. One audited the fault tests, and one tried the faults that the known issues lacked.

**How it showed.** A test had wanted a quarter of other mail answered halfway through a fetch, and [was weakened](../ported-tests.md). With that condition back, none of 200 letters was answered.
On real processes, a wiped member said `memory_unread` for 17 s, with 250,000 listings.

**Cause.** Every hash is in doubt until the walk through past summaries has ended.

**Why it needs a protocol change.** Summaries are chained and fetched by time, and any unread one may have a note of any hash. So to deny a letter halfway would deny some that were listed. The one query by hash gives only notes that no head leads to. To have it give all would change what its page denies, and an earlier release's page would then hide listings. It takes a new query, and summaries that commit to ranges of hashes. A faster fetch would only shorten the wait. A node is at least [no longer `ready`](disks-replaced-in-turn-lost-past-listings.md) meanwhile.

**Expected to fail:** `TestSomeMailIsAnsweredHalfwayThroughALongFetch` (internal/node/remember), which has the old moment and limit.
