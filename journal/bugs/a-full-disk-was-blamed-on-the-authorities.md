# `leave` blamed a full disk on the authorities (R85)

Test: `service.TestAnApplicantIsToldThatItsOwnFolderCannotKeepTheRoster`.

**How it showed.** On a full disk `leave` was granted, and from then on printed `4 of 4: "does not answer"`.

**Cause.** Every error in greeting an authority was given as that, also one in writing the new roster.

**Fix.** It names the file and the error, says that the request may have been granted, and goes on trying: it ends once there is room, and not before. `join`, `move` and `rekey` share the code.

**Cost.** None.

**Found by** a tester, on real processes.
