# Four small answers misled (U35)

**Found by** models that tested the API and the operator's tools, and had not written them.

| how it showed | cause | fix | test |
|---|---|---|---|
| A follower refused a spam report with "send it again later", though only joining helps (U35) | Those words came with the exit code 75 | A 409 keeps the code, so that a trap bounces nothing, and has only the node's advice | `TestAReportThatCannotCountIsKeptWithoutAdviceToWait` |
| With `wait=saved`, a follower called every report `unsampled` | That ended the wait | It makes no report, so it gives no `state` | the follower's test in `e2e`, which had asked for the false word |
| `explain --scheme` refused a listing whose scheme had been voted out | Every call took only the schemes in force | Certificates are given of whatever is listed or remembered | `TestAListingIsExplainedThoughItsSchemeWasVotedOut` |
| `roster submit` alone had no `--dir` | It was left out | It has | `roster.txtar` |

**Cost.** None.
