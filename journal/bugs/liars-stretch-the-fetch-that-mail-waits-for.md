# Liars stretch the fetch that mail waits for (D91)

**Fixed.** It cost time, and no right answer: listed mail is marked as ever, and the rest is delivered as `stale`.

**Found by** a review of the fix for [N17](crash-forgets-listings.md), which has a returned node's mail wait until half of the members that it asks have answered.

**How it shows.** There are two ways.

- Of 199 members asked, 66 each hang at another part of the hashes. Each costs its own 15 s, and unlisted mail is `stale` for 16 minutes and 31 s: `TestLiarsWhoHangInTurnKeepMailStaleOnlyBriefly`, in `internal/node/remember`.
- 64 lying members take a member's places for passes and read slowly, while strangers hold its places for guests. An honest peer then gets no page there: `TestLyingMembersKeepNoPeerFromPastListings`, in `internal/node/link`.
  Done at half of the members, that lasts until the gap is a week old.

**Cause.** A part is judged only once every witness has answered or been given up. And a place goes to whoever comes first, for up to an hour.

**Fix.** Any one member's page will do, since [heads vouch for it](../past-listings.md). A member that takes over a second is overtaken by others, and members take turns.
Pages have places of their own, at which whoever has had most gives way. Both tests pass, the first within a minute; `TestLiarsWhoAskForPagesKeepNoPeerFromThem` attacks the new places.

**What is left.** A follower has no pass, so strangers who hold the guests' places at every member that it asks can still keep it waiting.
