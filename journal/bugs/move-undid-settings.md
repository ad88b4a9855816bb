# `move` and `keygen` undid an operator's settings (R53)

**Found by** a tester, on real processes.

**How it showed.** An API token that was set while `move` waited for its vote was gone afterwards, and the API was open. `keygen`, given in a folder that had lost its keys, wrote the defaults over `node.toml`.

**Cause.** `move` read the settings before its wait, and wrote that copy after it. `keygen` took any folder with no key for a new one.

**Fix.** `move` reads them again after the wait. `keygen` keeps a member's settings, and says so.

**Cost.** In such a folder `keygen` ignores `--listen` and `--api`.

**Tests.** `TestMoveKeepsSettingsThatWereEditedWhileItWaited` and `TestANewKeyLeavesTheSettings` in `internal/cli`.

**Attacked.** `keygen` still overwrote three kinds of settings: [D35](keygen-overwrote-other-settings.md).
