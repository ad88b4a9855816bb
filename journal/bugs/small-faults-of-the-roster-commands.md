# Small faults of the roster's commands

**Found by** models that tested the operator's tools, and had not written them. Each was seen once, or read.

| how it showed | cause | fix | test |
|---|---|---|---|
| With two members left, `leave` said "voting now" without end | No sizes suit one member, and only the count of the ballots knew | The request is refused | `TestALeaveThatCannotBeGrantedIsRefused` |
| `roster fetch` and `draft`, in a node's folder, asked the default address | They did not read its settings | They ask that node, unless another is named | `TestRostersAreFetchedFromTheFoldersOwnNode` |
| `draft --move` took another member's address | Nothing compared them | It is refused | `roster.txtar` |
| A node that was returning by itself was told to join again | The advice knew no drops | It names both cases | none: only words |
| A joiner's `status` called it a follower, and told it to join (U35) | It runs as one until it has a place | Its roles also have `applicant` | `TestANewcomerServesAtOnce` |
| An empty `attendance.json` stopped an authority, with no advice | | The error says to delete it | none: only words |
| A purge left the authority's unit enabled | `postrm` named two units of three | It names all | none |
| `install` refused a follower's folder | It wanted a key | A follower needs none | `TestInstallMendsAFollowersFolder` |
| After a `rekey` and a `leave`, `join` could apply with the replaced key | It took the first by name | It takes the last that a roster names, or else the newest | `TestAPeerJoinsAgainWithTheKeyThatItLeftWith` |
| `doctor` passed a damaged `formats.json`, which stops the start | It did not read that | It does | `TestEachAilmentIsFoundWithItsFix` |
