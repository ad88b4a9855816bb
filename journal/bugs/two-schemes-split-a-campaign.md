# In a network of both schemes, a campaign was split between them (M62)

**Found by** a tester, on real processes.

**How it showed.** A listing took four relays. A message that reached three gateways and three other relays was listed nowhere.

**Cause.** A key was claimed only if it had no stamp, and each scheme is counted apart.

**Fix.** Where the network accepts claims, every key is claimed, stamped or not.

**Cost.** In such a network a gateway makes twice the reports, so it reaches the node's limit of sightings with half the mail.

**Test.** `TestAGatewaysCopyCountsUnderEverySchemeOfTheNetwork` in `internal/mail/judge`.
