# `join` could not always be given again, as its help says (D41)

Tests, in `internal/cli`: `TestMoveRewritesTheCard`, `TestJoinGivenAgainNeedsNoAuthority`, `TestJoinGivenAgainByADroppedFounderNeedsNoInvitation`.

**How it showed.** Started again by `join`, a peer that had moved and been dropped returned at its old address, where nobody could dial it. A dropped founder was told to get an invitation.
A member did not start while the authorities were down.

**Cause.** `move` left the old address in `card.json`, and `join` insisted on the authorities and on an invitation before it looked at what the folder already was.

**Fix.** `move` rewrites the card. `join` runs a member whose authorities do not answer, and one that more of them say was dropped than can be lying; that returns by itself, as under `run`.

**Attacked.** The first fix left a dropped peer that had restored only its key with no settings, or with a follower's. `join` now writes those for any peer that has a place, with the address of that place.

**Cost.** An applicant asks the authorities one more question.

**Found by** a tester, on real processes.
