# A gateway kept the policy of its start (F9, F10)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A network's first gateway had no milter until stamps were voted in (F9). A source that was retired and added again had every stamp refused, while its reports said `taken` (F10).

**Cause.** The milter read the schemes and its source's place once, and a returned source gets a new place.

**Fix.** It takes both from the node's status, which now has `sources`. A report says `stamps=refused` if they were.

**Test.** `TestAGatewayStampsByThePolicyThatIsInForce`.

**Cost.** Two new fields in the API.
