# A hint of the site's own hid from `watch` that the node was stale (C303)

**Found by** a model that had not written the code.

**How it showed.** A copy got `related` by one user's report in a cut. The network remembered it as spam, and it was never named.

**Cause.** Only the status told whether the network could judge a copy, and the site's score replaced that.

**Fix.** The copy notes it apart, and `mail_stale` counts it.

**Cost.** None.

**Test.** `judge.TestACopyThatTheSiteScoredAtAStaleNodeIsUnjudged`.
