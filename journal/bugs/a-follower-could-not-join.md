# A follower could not become a member by the guide's steps (T2)

**How it showed.** The guide keeps a follower and a member in the same folder. `join` on a folder that `follow` had made ended
with "listen: a follower accepts no links; leave this empty", and no flag got past it.

**Cause.** `join` set `listen` in the old settings, and left `follower = true`.

**Fix.** It clears that. The node goes on answering as a follower until it is a member, as any applicant does.

**Test.** `TestAFollowerCanJoin` (internal/cli), on real processes.

**Cost.** None.

**Attacked.** A follower of the guide's rehearsal joined it from the same folder, on real processes. It held.

**Found by** a review of `2365766`.
