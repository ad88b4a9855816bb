# Undoing one file took back another with the same words (F21)

**Found by** a model that attacked the fixes to clearing, and had not written them.

**How it showed.** A letter and a copy with other links were both cleared. Undoing the copy undid the letter too.

**Cause.** Both requests begin with the same key, and the fix of C1 went by that.

**Fix.** An undoing takes back the request with just its keys, if there is one. Only otherwise does it look for a looser fit.

**Tests.** `TestRevising`.

**Cost.** A message that was cleared both by its file and by its fingerprint takes two undoings.
