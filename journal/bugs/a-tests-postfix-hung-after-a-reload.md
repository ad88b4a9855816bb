# A test's Postfix hung after a reload

Found by a model that had not written the code, while it ran the mail tests on crowded cores.

**How it showed.** After `connect postfix --undo`, Postfix took a connection and never greeted it. Its log ended at `reload`. On crowded cores about one case in ten of `TestConnectKeepsASitesOwnSettingsAndUndoesItself` failed so.

**Cause.** The tests appended their settings to a common `main.cf`, so some names came twice, and each of Postfix's programs warned of that as it started. So did `postlogd`, through the socket that only it reads. After a reload the others could fill that socket first, since Linux gives it room for about ten messages. `postlogd` then waited for itself, and every other program for it. `ps` showed them in `unix_wait_for_peer`. Our first guess, that `master` was the one that blocked, was wrong.

**Fix.** The tests write only the last setting of each name. `TestConnectAndUndoOnGeneratedSites` still gives `connect` files with names that come twice.

**What remains.** The fault is Postfix's (3.7.11). A site with `maillog_file` and a name given twice may meet it at any reload.

**Test.** The tests no longer hide those warnings of `postconf`. With `postlogd` at idle priority, 8 of 24 sites hung within four reloads before the fix, and none after.
