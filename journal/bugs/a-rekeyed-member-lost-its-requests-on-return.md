# A member that was rekeyed while stopped, and then dropped, lost its requests (C11)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** It returned with its folder whole, and no longer asked for what it had.

**Cause.** Its `plea.v1` had both an old id and an old key, and so was taken for a cloned machine's.

**Fix.** The file is the member's own if any key in its folder signed it, unless that key is now another member's.

**Tests.** `TestRequestsFollowAMemberThatIsRekeyedWhileItIsAway`.

**Cost.** None.
