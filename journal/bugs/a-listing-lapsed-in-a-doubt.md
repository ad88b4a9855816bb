# A listing that lapsed during a doubt was never remembered (D60)

**How it showed.** In a test. A node was current, but doubted its list, as after an outage with peers still absent. A listing that it lacked expired meanwhile. When the doubt ended it said `not_popular`, with neither `remembered` nor `memory_unread`, for good.

**Cause.** The store of past listings took every epoch in which the node was current for one whose listings it had seen.

**Fix.** It keeps the epoch at which a doubt began, also on disk. If anything from then on has expired when the doubt ends, or its reason changes, that is a gap, and is fetched.

**What would not do.** To count a node in doubt as stale would put off every fetch, and so doubt all its memory, for as long as one jury is not at work.

**Cost.** One more fetch after such a doubt, during which some unlisted mail is `stale`.

**Test.** `TestAListingThatExpiredWhileTheListWasInDoubtIsFetched`, in `internal/node/remember`.

**Found by** a review of the fix for [P28](a-doubt-ended-before-the-gaps-were-shown.md).
