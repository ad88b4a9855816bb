# A failed `senders add` stayed in force (F89)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** On a full disk the command failed, yet the domain was known, and was saved later.

**Cause.** The edit was made in memory first.

**Fix.** It is made on a copy, which is written first.

**Test.** `TestAnEditThatCannotBeSavedIsNotInForce`.

**Cost.** The file is written once more after an edit.
