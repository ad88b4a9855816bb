# Listings in no summary are not fetched (N100)

**Fixed.** It gave wrong answers, and was in no release: it came with [past listings under heads](../past-listings.md).

**How it shows.** A node that was away says `not_popular` of mail that the others remember, if its head does not lead to the listing.
That is so of one from before the upgrade, from the last seconds before an outage, from a fork, or from the small side of a long cut.
`TestListingsThatNoHeadLeadsToReachAReturningNode`, in `internal/node/remember`, has each.

**Fix.** One rule for all: a member keeps track of the notes that its head does not lead to, and a returning node polls for those while it walks.
A note takes as many members as at 958722a, so liars alone add none. Where a member's record is missing, damaged or full, it gives all its notes of that time.

| option | why not |
|---|---|
| Poll for notes only at a break | A fork or a cut leaves no break in the heads that go on |
| Have members sum up what no head covered | They hold different sets, so no summary need have enough givers. Notes from before the upgrade have no updates left |
| Poll for all notes again | Every return would cost up to 2.4 KB a listing |
| Take what is behind a break for tied, since its summaries are polled for | Members that stopped at different times give different last pages, and none need have enough givers |

**A wrong guess.** That a round can always end where enough pages end. If some holders are absent, the later notes of the rest are then not even doubted.
So for 65,536 notes, as at 958722a, it ends where the absent could make up the number.

**What it costs.**

- Mail waits until half of the drawn members have answered, and 15 s for a silent one, at every return.
- For a week after a break or the upgrade, a new node polls for all older notes, as slowly as at 958722a. All unlisted mail is `stale` until the end, where then a shrinking share was.
- In such a long poll, liars who hang in turn cost 15 s each, as in [D91](liars-stretch-the-fetch-that-mail-waits-for.md). They can make a poll long only if they and the absent are enough to decide a note.
- A member keeps up to 100,000 loose notes in memory, and in the file `loose`.
