# `watch` missed copies of the site's own spam (C301)

**Found by** a model that had not written the code.

**How it showed.** Five copies were delivered as `unavailable` while the node was paused. None was named.

**Cause.** The site's reports were looked at only when they changed.

**Fix.** `watch` also asks again about new unjudged copies, about exempt ones from time to time, and about all when a clearing ends. It remembers which it has named.

**Cost.** One more status call a second.

**Test.** `watch.TestEachUnmarkedCopyOfTheSitesOwnSpamIsNamedOnce`.
