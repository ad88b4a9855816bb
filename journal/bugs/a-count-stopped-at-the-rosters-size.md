# A count stopped at the roster's size (Y5)

**Found by** a model that tested the core, and had not written it.

**How it showed.** Twelve relays had a message, and four left. It was listed again with a count of 8, for a tally of 12.

**Cause.** Both a proof's length and its count were capped by the number of members, though leavers' reports count.

**Fix.** Where counts are exact, both caps have room for the former keys.

**Tests.** `TestACountHasRoomForThoseWhoHaveLeft` (internal/rules).

**Cost.** A proof can have up to 1,024 more reports.
