# `watch --since` forgot which copies had been exempt (F94)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** A copy came before its message was cleared or allowed, and then listed. The exemption ended while `watch` was stopped, and the copy was never named.

**Cause.** Only the old process knew that it had left the copy out.

**Fix.** The node notes among its copies each key that it has answered as exempt, and later says `was_exempt`. A new watcher looks those up, however old their listing, and follows the copies that are still exempt.

**Test.** `TestAWatcherNamesACopyThatWasExemptForItsPredecessor`, `TestThatACopyWasExemptOutlastsARestart`.

**Cost.** The node reads its copies once more, at the first question after it starts.
