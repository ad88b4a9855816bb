# With one of three members down, a returned node's mail was stale for a week (D72)

**How it showed.** Of three members, one came back from five epochs off while another was down. It was ready, but said `stale` of all unlisted mail for the 130 s that were watched.

**Cause.** It came with the fix for [N17](crash-forgets-listings.md), by which mail waits until half of the witnesses have answered. A fetch broke off before it noted that, if too few had answered to believe a note. Only among three members is half too few.

**Fix.** A fetch goes on while half answer. What the one witness names stays `stale` until the other is back.

**Test.** `TestOneOfThreeMembersKeepsOnlyNamedMailStaleByItsAbsence`, in `internal/node/remember`.

**Cost.** None known.

**Found by** a tester, on real processes, attacking the fix for N17.
