# Authorities that replaced all the others could not find each other (R54)

Tests: `service.TestAuthoritiesThatReplaceAllTheOthersFindEachOther`, `cli.TestAnAuthorityThatKnowsOnlyItselfAsksThoseOfALink`.

**How it showed.** One version added four authorities and removed the four old ones, which kept running. In five runs of six some new ones knew only their own address. Often no further version could be made.

**Cause.** A contact is taken only once the roster names its authority, and that same roster made everyone forget the old ones, who were the only meeting place. A restart with `--network LINK` ignored the link.

**Fix.** A directory keeps former authorities until there is a later version and it knows a quorum of the present ones. Services, nodes and commands ask them for signed contacts, rosters and records, and count their word for nothing else.
A service that knows only itself asks those of its link at the start.

**Limit.** If all the old ones stop before they have passed on the addresses, each new one needs a restart with another's link, and some node needs `install` with one.

**Cost.** A field `gone_in` in `authorities.json`. A node calls a former authority about once in twelve epochs, for a version or so.

**Found by** a tester, on real processes.
