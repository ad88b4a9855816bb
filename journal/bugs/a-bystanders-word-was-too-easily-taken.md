# A bystander's word was too easily taken (K312, K344)

**K312 is fixed, and K344 narrowed.** **Found by** a model that read the journal and had not written the code. We showed both in tests.

**K312.** A seal fetched a slow report ahead of its holder's flood, so it was saved before the holder's mates had it. Its home was then wiped. Four of the five members vouched for the window without that report, for 4 s. A Level leaves slow rows out, and so did the bystander's word.
That word is now neither given nor taken while slow rows wait. So a committee that is wiped during a flood has stale tallies until that has been worked off.

**K344.** All seven members were wiped, and one liar said that it had lost and missed nothing. The rest took its word, and every tally was low and not stale. It now takes over a third of the committee.

**What remains, by reading.** Liars who are all of most members' paths can still mend a wiped committee. A version that is hidden from a committee for over four epochs can hide its receipts. A tally that does without a wiped spare goes by its keepers' `missed`, which ignores slow rows.

**Tests.** `TestAWipedHomeTakesNoBystandersWordWhileSlowRowsWait` and `TestOneLiarIsNoBystander`.
`TestLiarsOnMostPathsMendNoWipedHome` shows the first of what remains, and is expected to fail. Two committees of five are wiped, and three liars in one are the paths of three members of the other. With one liar, `TestLiarsOnAFewPathsMendNoWipedHome` passes.
