# Root left folders to itself (K329, K349)

**Fixed.** **Found by** CI, in which `TestANodeThatRootRunsLeavesAllToTheFoldersOwner` failed once and so refused a large change. A model that had not written the code traced it, and found K349 beside it.

**How it showed.** After root had run a node in a user's folder, `data/remembered/names.v1` could be root's. Once the user ran the node, `export` failed with 507. The test failed 7 times in 320 on crowded cores.
A milter that root ran with `--allow-from` always left `milter/` to root, and the user's milter then kept waiting mail only in memory (K349).

**Cause.** Root made a folder, and gave it to the owner of the one above in a second step. Whoever made something inside it between the two saw a folder of root's, and gave nothing away. A kill there did the same.
The milter's state folder, the log's folder and the stopwatch's file were made by plain calls, with no second step at all.

**Fix.** There is no second step. The thread that makes a file or a folder takes the owner's ids for that one call (`setfsuid`), so it is the owner's from its first moment. The folder above is opened first, as root, since its owner may not be let through those above it. The three plain calls now go through `node/disk` too.

| option | why not |
|---|---|
| a mutex around the two steps | 0 failures in 336, but it helps neither a second process nor a kill |
| the whole process becomes the owner at its start | `setup` and `connect` need root afterwards, and so do ports below 1,024 |
| mend owners whenever root opens a folder | a walk over a tree that another user can change, and a new owner makes a member take its folder for a backup (U48) |

**Tests.** `disk.TestWhatRootMakesSideBySideIsAllTheFoldersOwners` and `scan.TestAStateFolderThatRootMakesIsTheOwners`. Before the fix, 16 of their 20 runs failed; the first is a race.
