# A retired source went on listing for three epochs (A18)

**How it showed.** A source was retired from epoch 3. In epoch 5 a thief stamped a new item with its key, one liar showed that to
the old version's jury, and all 23 honest peers listed it. Claims that expelled members made afterwards passed in the same way.

**Cause.** The old juries sit for three more epochs to finish their work, and judged proofs by their own version alone.

**Fix.** They ignore a proof with a report that the version in force refuses (`rules.StillAccepted`): its scheme or source is gone, or
it is dated after its holder left. The date does not excuse a source, since the thief chooses it. It does excuse a holder,
since the saved reports of one who leaves must still count. So expelled members can still use claims that they could have made as members.

**Tests.** `TestARetiredSourceListsNoNewItems`, `TestExpelledMembersClaimsListNothing` (internal/lab/ambush).

**Cost.** A true stamp of a source that is then retired lists nothing from the version's first epoch, as docs/roster.md says.

**Attacked.** Each half of the rule was taken out, and its test failed. The first test passed on stale peers, and now demands `not_popular`.

**Found by** a review of `2365766`.
