# A lying authority kept the votes to remove it from meeting (R40)

Tests: `service.TestALiarCannotKeepTheVotesToRemoveItFromMeeting`, `TestALiarCannotKeepAMemberFromMoving`, `TestALiarCannotLeadEveryVersion`, `TestVotesWaitForTheGap`.

**How it showed.** Three of four voted to remove the fourth. Three hours and nine versions later it was still there. No expulsion, drop or honest move could be carried either.

**Cause.** An authority's ballot was empty until its gap was over, unless an applicant waited. The liar's applicant asked only two of the three, and was never let in.
Those two and the liar granted a lying member's move, so each version was replaced before the third one's gap was over.

**Fix.** Before it is due, a ballot is marked early. It has the operator's votes, the absent, and the requests that have waited for longer than the gap. A version needs a quorum of ballots that are not early.
Letting an authority that was passed over keep its old deadline would not do: the liar can pass over each in turn.

That was not enough. The liar hid its ballot, or had its applicant ask just before its own turn, and so led every version and left the third ballot out.
So an authority is also due once enough others are. And for its first rounds it follows a proposal that lacks a ballot only from one leader, which is another for each version.

**Cost.** A ballot has one more field. A liar that shows its ballot to some and not to others can delay a version by a round for each authority. A lying leader can use a vote that its operator has withdrawn until the next version, as before, but now also one that was withdrawn within the gap.
The liar can still have a version made every twenty minutes until it is removed, or `join_gap` is raised.

**Found by** a developer who was mending or attacking the code beside it.
