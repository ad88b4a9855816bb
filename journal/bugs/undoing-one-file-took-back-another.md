# Undoing one file took back another with the same words (F21, F33, F34)

**Found by** a model that attacked the fixes to clearing, and had not written them.

**How it showed.** A letter and a copy with other links were both cleared. Undoing the copy undid the letter too.

**Cause.** Both requests begin with the same key, and the fix of C1 went by that.

**Fix.** An undoing takes back the request with just its keys, if there is one. Only otherwise does it look for a looser fit, and for a file never one with other keys: in the first form, undoing the copy twice still undid the letter (F33).

**What remains (F34).** A file's keys have changed since 32c8f12, so a request from then looks like another edition's. It is undone by its fingerprint, and `clear` says so to a member.

**Tests.** `TestRevising`.

**Cost.** A message that was cleared both by its file and by its fingerprint takes two undoings.
