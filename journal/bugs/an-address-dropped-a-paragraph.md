# One address dropped a whole Chinese paragraph, and the search for links was slow (M51, M55, M57)

**Found by** a tester who attacked the fix for M26, on real processes.

**How it showed.** Five unrelated Chinese letters, typed with ASCII commas, each gave an address. All had only their footer's keys, and the fifth was rejected (M51). A hostile megabyte took 190 ms to key (M55).

**Cause.** Only a space or a full-width stop ended a phrase, and an address takes all of its phrase. Two unanchored patterns were run over each phrase.

**Fix.** A narrow `,` `;` or `!` beside such a character ends a phrase too. So does `.` `?` `:` or `~` between two, unless the run before it follows `/` or `@`. Links and addresses are found by one pass over the phrase, with no pattern.

**Cost.** M57, below. No key of the SpamAssassin corpus changes.

**Test.** `TestALinkOrAnAddressTakesOnlyItsOwnClauseFromAParagraph` in `internal/mail/fingerprint`. For M55, `TestTheSearchForALinkCopiesNoPhrase` counts allocations, since tests assert no speeds; it would not notice a slow search that made none.

**Still open (M57).** Such a stop inside a link is taken for its end, as a full-width one was already, so a name after it can reach a key: `TestNoKeyDependsOnANameAfterAStopInALink` is expected to fail. No full fix is possible, since a link with a clause after it is the same bytes. This is the lesser harm: the other choice gives wanted mail another's keys.

M57 was closed later, with [recipe 6](../one-key-that-marks.md).
