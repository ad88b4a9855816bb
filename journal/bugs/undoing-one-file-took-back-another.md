# Undoing one file took back another with the same words (F21, F33, F34, F42)

**Found by** a model that attacked the fixes to clearing, and had not written them.

**How it showed.** A letter and a copy with other links were both cleared. Undoing the copy undid the letter too.

**Cause.** Both requests begin with the same key, and the fix of C1 went by that.

**Fix.** An undoing takes back the request with just its keys, if there is one. Only otherwise does it look for a looser fit, and for a file never one with other keys: in the first form, undoing the copy twice still undid the letter (F33).

A file's keys have changed since 32c8f12, so a request from then looked like another edition's, and stayed (F34). A file now names its former key too. Undoing a fingerprint took back all the editions that began with it (F42); that rule is gone.

**Tests.** `TestRevising`, `TestUndoingAKeyOfTwoEditionsTakesBackNeither`, `TestAFileNamesItsOutlineAndBothDigestsThatAnMboxAllows`.

**Cost.** A message that was cleared both by its file and by its fingerprint takes two undoings.

**The second of those looked just like a repeat of the first (F42),** as after a timeout. A plea now keeps an ended request for a lone key, as an expired one, while a file's request has that key too. A repeat is then refused, and the error names another key by which to undo a file that is gone. The plea's format is as it was.
The tests are `TestUndoingAFingerprintTwiceLeavesItsFilesRequest` and `TestAnUndoingIsRememberedFromOnePleaToTheNext`.
