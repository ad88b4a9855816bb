# A clearing ended when an authority was replaced, or all disks were lost (U6)

**Found by** a model that read the journal for what the known issues lack, and tried those cases.

**How it showed.** Three of four authorities cleared a message. It was scored again once one of them had been replaced, or a fifth added, or all members had lost `data/`.

**Cause.** Only present authorities counted. And an authority's own copy was never asked for.

**Fix.** What a quorum asked for before a change stands, while its askers are over a third of the present authorities. So one honest present signer always does, and former keys alone clear nothing. A member that has lost its copies asks each authority's service for its plea, if no neighbour has one.

**Wrong guesses.** At first nothing dated a request, so adding authorities would never have raised the bar. We then asked for today's quorum, from an earlier set. The control failed when the vote to add an authority was carried without the vote to remove one. So an authority's request now names its roster version.

**Tests.** `TestANewAuthorityEndsNoClearingAndRaisesTheBarForNewOnes`, `TestAClearingOutlastsAnAuthorityButFormerOnesClearNothing`, `TestAMemberWithAnEmptyDiskGetsAPleaFromItsAuthority`.

**Cost.** Authorities' pleas have a second format; the first still opens. Once two thirds have been replaced, successors must take the requests over, as before.
