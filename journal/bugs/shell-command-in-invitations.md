# A lying authority put a shell command into honest invitations (R4)

Tests: `service.TestOneAuthorityCannotPutACommandInTheOthersInvitations`, `TestOneAuthorityCannotSpoilTheOthersInvitations`, `change.TestALinkHasNothingThatAShellWouldRun`.

**How it showed.** An authority signed `$(touch${IFS}ran)d.example.org:7500` as its address. The others printed it in every invitation, which volunteers paste after `sudo tallyfold join`.

**Cause.** `card.CheckAddress` let a host hold any bytes.

**Fix.** An address has only the characters of host names and IP addresses. A link also leaves out whatever fails that check, since `authorities.json` can be a copy of anyone's.

**Cost.** International names must be written in Punycode, and an IPv6 address cannot have a zone.

**Found by** a review of `2365766`.
