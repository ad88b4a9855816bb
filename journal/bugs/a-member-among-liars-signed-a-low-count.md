# A member that reached only lying mates signed too low a count (U49)

**Fixed,** as far as an honest asker shows it. A model that had not written the code saw that only larger thresholds had been tried.

Nine of sixteen lied, and kept a saved report from an honest member that reached no other mate. The tally's count was right, but it carried that member's signature on 0.

**Fix.** Before it ends a tally, the asker shows each member with a short count the reports that it lacks. The member verifies them, and signs again. That was already so for rows that had yet to be dealt.

**Cost.** One more round trip, once, if any count is short. That includes liars' counts, and those of an item that is gaining holders. If such a member does not answer again, the tally takes its full 2.5 s, and has the first count.
So liars who can block every path of the second question, and none of the first, still get a low signature.

**Test.** `TestAMemberThatReachesOnlyLyingMatesSignsNoLowCount`.
