# `doctor` and `authority status` named the wrong cure (D95, D96)

**`doctor`, on a node whose neighbours speak another link protocol (D95).** It tells the operator to begin with the first failure, which advised installing fresh rosters. Only the last spoke of an upgrade.
The check of neighbours did not look at the cause that the node gives. Now it does. Test: `TestEachAilmentIsFoundWithItsFix/shunned_for_its_protocol`, in `internal/node/doctor`.

**`authority status`, in [a new folder with an old key](a-new-folder-with-an-old-key-voted-at-once.md) (D96).** With no roster yet it said that it waited for a quorum, though a lone authority waits for `authority resume`.
A status with no roster was empty. Now it says whether the folder is taken for a copy. Tests: `TestACopyThatHasNoRosterSaysThatItIsOne`, in `internal/authority/service`, and `TestOnlyACopyIsToldOfResumeBeforeTheFirstRoster`, in `internal/cli`.

**Cost.** None.

**Found by** reading the code.
