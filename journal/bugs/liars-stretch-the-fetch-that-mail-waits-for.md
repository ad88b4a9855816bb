# Liars stretch the fetch that mail waits for (D91)

**Open.** It costs time, and no right answer: listed mail is marked as ever, and the rest is delivered as `stale`.

**Found by** a review of the fix for [N17](crash-forgets-listings.md), which has a returned node's mail wait until half of the members that it asks have answered.

**How it shows.** There are two ways, each with a test that is expected to fail.

- Of 199 members asked, 66 each hang at another part of the hashes. Each costs its own 15 s, and unlisted mail is `stale` for 16 minutes and 31 s: `TestLiarsWhoHangInTurnKeepMailStaleOnlyBriefly`, in `internal/node/remember`.
- 64 lying members take a member's places for passes and read slowly, while strangers hold its places for guests. An honest peer then gets no page there: `TestLyingMembersKeepNoPeerFromPastListings`, in `internal/node/link`.
  Done at half of the members, that lasts until the gap is a week old.

**Cause.** A part is judged only once every witness has answered or been given up. And a place goes to whoever comes first, for up to an hour.

**What is left to try.** Let mail go by a part as soon as half have answered for it, and have the fetch go on past the rest. Give pages places of their own, for a few seconds each.
Neither has been tried. Each changes when a node stops doubting, or whom it turns away, and earlier changes to this fetch made honest nodes stale.
