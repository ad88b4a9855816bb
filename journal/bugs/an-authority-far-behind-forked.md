# An authority that was far behind the members forked the roster (B12)

**Found by** a model that tested backups, restores and upgrades, and had not written the code.

**How it showed.** A lone authority was moved, made ten versions, and was started again in its first folder. It signed a second version 3.

**Cause.** Its memo still matched. Members bring only the next version, which they no longer kept.

**Fix.** Such a member brings the seal of a later version. One is proof, so liars cannot feign it. The authority then signs nothing, and says why.

**Tests.** `TestAnAuthorityThatIsFarBehindTheMembersSignsNothing` (internal/authority/service).

**Cost.** Its operator must copy `rosters/` from a member.
