# A gateway kept its node's old id

**How it showed.** A gateway that began beside a follower went on stamping for peer 0 after the node had been admitted. The first message that should have counted was refused.

**Cause.** It asked for the id again only after a refusal, and a follower refuses nothing.

**Fix.** It also asks again after a second. A node has its id for an epoch before its mail counts.

**Cost.** At most about one call of `/v1/status` a second.

**Tests.** `TestAGatewayStampsForItsNodesNewId` in `internal/mail/scan`.

**Found by** a developer who was mending or attacking the code beside it.
