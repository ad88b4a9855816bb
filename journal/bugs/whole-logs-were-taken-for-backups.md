# Whole logs were taken for backups (Y91, J82)

**Found by** the promise check (Y91), and a model that tested the operator's tools and had not written them (J82).

| | how it showed | cause |
|---|---|---|
| Y91 | The storage of nine nodes lost power, but their machines did not. None was ready in 30 s | The mark is synced every 10 s, so it lagged its memo. That had only a time, and an older mark passed for a snapshot |
| J82 | Five founders made services of their nodes, as the guide says. Tallies were stale for a window | Only a memo of the folder's present owner was believed, and `chown -R` made the mark seem a copy |

**Fix.** The memo has a copy of the mark, so the log itself is compared with the last that was synced. The mark names its writer, whose memo the next user can read.
Each user writes a memo of the same name, and the latest counts. Otherwise the former user's would go on vouching for a backup from before the move.

**A wrong guess.** We first took a mark that lags for a reboot. The scene still failed, since a committee that has all been rebooted waits for five epochs. But the memo shows that nothing is lost, so it is a mere crash.

**Attacked.** A model that read the fix saw that the memo's name now outlasts a reboot, so another user could take it for good. A node that cannot open its memo now draws a new name (`TestAMemoWhoseNameIsTakenGetsAnother`).

**Cost.** The memo takes a page of memory and a descriptor, and other users can read the lengths of the log's files in it.

**Tests.** `TestAMarkThatLagsItsMemoIsNoRestoreIfTheLogIsWhole` and `TestAFolderThatMovesToAnotherUserIsNoBackupUntilItHasRunThere`, in `internal/node/mark`; and the scene `blackouts`.
