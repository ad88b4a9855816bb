# A clearing ended when an authority was replaced, or all disks were lost (U6)

**Found by** a model that read the journal for what the known issues lack, and tried those cases.

**How it showed.** Three of four authorities cleared a message. It was scored again once one of them had been replaced, or all members had lost `data/`.

**Cause.** Only present authorities counted. And an authority's own copy was never asked for.

**Fix.** Today's quorum may come from an earlier set of authorities, while over a third of the present ones ask. So one honest present signer always does, and former keys alone clear nothing. A member that has lost its copies asks each authority's service for its plea, if no neighbour has one.

**A wrong guess.** At first each earlier set kept its own quorum. But nothing dates a request against a change that has left the chain, so adding authorities would never have raised the bar. A clearing with no request to spare therefore still ends when the quorum grows.

**Tests.** `TestAClearingOutlastsAnAuthorityButFormerOnesClearNothing`, `TestAMemberWithAnEmptyDiskGetsAPleaFromItsAuthority`.

**Cost.** A former authority's key still counts towards a clearing that over a third of the present ones want. Once two thirds have been replaced, successors must take the requests over, as before.
