# `watch` missed the end of a clearing while it was stopped (F86)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** A copy was delivered as `cleared`, and the clearing was undone while `watch` was stopped. `--since` never named it.

**Cause.** Only a running watcher knew which clearings had ended, and the listing was older than `--since`.

**Fix.** At its start it looks up every copy that came as `cleared` and is exempt no longer. The finder also read that `watch` would exit if a scheme was voted out as it caught up. It now passes that scheme over.

**Test.** `TestAWatcherCatchesUpOnAClearingThatEndedWhileItWasStopped`, `TestAGapClosesUnderASchemeThatWasVotedOut`.

**Cost.** Each start with `--since` names such copies again.
