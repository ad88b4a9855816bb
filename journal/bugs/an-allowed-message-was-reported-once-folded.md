# An allowed message was reported once it was folded (J101)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** A newsletter was allowed by its fingerprint, came while the node restarted, and was folded on its way to the mailbox. `report` said `taken`.

**Cause.** [F90's fix](a-fold-in-a-number-changed-a-reports-key.md) sent the two forms one by one, so the folded one was taken before the other was found allowed.

**Fix.** Each report carries the `other_form`, and the node matches both with the allow list first.

**Test.** `TestAnAllowedMessageIsNotReportedOnceItIsFolded`.

**Cost.** One optional field of the API.
