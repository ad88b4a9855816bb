# An upgrade in mid-vote deadlocked the authorities (J80, J83)

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** Four authorities of 32c8f12 were upgraded together, between their draws and their signatures. The version lengthened the window, or was the first among 450 members. No version was ever made again.

**Cause.** [Earlier releases](an-upgrade-deadlocked-the-authorities.md) stored only the ballots. This one counted them by its own rules, and then refused to draw for a second draft.

**Fix.** Such ballots are counted by the rules of their time, which differ in eight ways (`change/earlier.go`). Where 958722a and 32c8f12 differ too, the authority's record of its draw tells which it was, or else a colleague's draw.

**Not chosen.** To vote anew could fork the roster, since a quorum may have signed. To refuse the folder until the old program has finished could leave two authorities on each release.

**Cost.** That one version lacks this release's guards: it can get a narrow jury unasked, or name no outgrown window. By reading, an authority of 958722a among 420 to 1,800 members, stopped just before its draw, picks the wrong draft if it hears no colleague's draw first. The others must then make that version without it.

**J83.** With two of four upgraded, status and metrics showed four voters, though no version could be made. Voters are now counted by release, and `authority status` says how many are not upgraded.

**Tests.** `TestADecisionOfAnEarlierReleaseGivesItsVeryDraft`, whose digests come from those releases' own code; `TestAnAuthorityThatIsUpgradedInMidVoteFinishesTheVersion`, `TestAuthoritiesFinishTheDraftThatTheOldestReleaseDrewFor` and `TestAuthoritiesOfTwoReleasesMakeNoQuorumTogether`. The finder's scripts and controls pass.
