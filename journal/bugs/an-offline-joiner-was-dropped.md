# A peer that joined offline was dropped while it ran (R20)

**How it showed.** In a network with services, a newcomer installed `genesis.json` and `rosters/`, as the guide said. It ran all the time,
never checked in, was dropped for absence, and could not return. So would a node whose authorities had all moved while it was away.

**Cause.** A node learnt where an authority is only from `authorities.json`, or from another authority.

**Fix.** Members serve their contacts to guests (`tlyC`). A node asks one at random while it lacks an authority's contact, or a check-in fails.
Each contact is signed by its authority, so a liar can only withhold. A contact that is dated over a day ahead now gives way to any other:
before, one wrong clock fixed an authority's address until that date.

**Limit.** If the only authority moves, no member knew where to, [until it told them](a-lone-authority-that-moved-was-lost.md).

**Tests.** `TestAPeerLearnsFromMembersWhereToCheckIn` (internal/node), `TestAContactFromAClockThatWasAheadCanBeReplaced` (internal/authority/remote).

**Cost.** Where there are no services, each node makes a short connection four times an epoch at first, and in the end once in 16 epochs.

**Attacked.** 31,000 greetings in 12 s from 20 addresses left a member current, at a third of a core and 23 MB, but few guests got an answer meanwhile.

**Found by** a review of `2365766`.
