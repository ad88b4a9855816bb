# After an exodus, the rest were slow to be ready

**Found by** CI, in `TestNetworkOutlivesItsFounders`.

**How it showed.** The survivors have 6 s to be ready. In eight shortened runs they were current after about 2.5 s, and ready after 5.5 to 6.2 s.

**Cause.** Since the fix of U42, `ready` waits for past listings. Members that had been stale together all asked at once, and refused many of each other's queries, and each then waited 2.5 s to ask again, and up to a second more to save the answer.

**Fix.** In a fetch's first 2.5 s, what is refused is asked again after 0.25 s. What was fetched is saved at once. On an overloaded machine that still took 3.7 to 6.1 s, and the test failed again. So we also undid part of the wait: `ready` waits for past listings only after a start or the loss of a file. A node that ran through a cut is ready as it was at 32c8f12. Until it has fetched what it missed, it says `memory_unread` and vouches for nothing.

**A wrong guess.** The failure's excerpts of the logs leave out `current`, so we first took the nodes to be stuck without a head. We then hurried only the poll, and two of six runs were still too slow: the walk had the same wait.

**Tests.** `TestAPollIsSoonRepeatedIfMembersHaveOnlyJustComeBack`, and the test of growth.

**Cost.** Up to ten more rounds of queries where members go on refusing.
