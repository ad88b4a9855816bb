# `clear` said "Cleared" of what only one node had (C16, C12)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** An authority cleared through a member that had just been cut off (C16), or through a newcomer in the epoch before it counted (C12). The command succeeded, and all other nodes went on scoring the message.

**Cause.** The answer waited for one disk. And members took pleas only from their neighbours under the version in force.

**Fix.** The answer waits until most of the member and its neighbours have offered that edition, which they do only from disk. After 15 s it is a 503 that says so. A member also greets any member that has greeted it.

**Tests.** `TestAPleaThatFewOthersHaveIsNotConfirmed`, `TestAPleaCountsAndIsConfirmedOnlyFromDisks`, `TestANewcomersPleaSpreadsBeforeItIsAnybodysNeighbour`.

**Cost.** `clear` takes a few ticks and round trips for each message.
