# A denial named a bare head (P63)

**Test:** `TestEveryDenialNamesAFirmHead`, in `internal/lab/ambush`.

**How it showed.** A lookup that came during the tick in which a firm head ended a doubt said `not_popular`, and named the bare head from before. The denial was true, but its head did not show that.

**Cause.** Readers see the list's doubt change at once, and the standing only after the tick. It is the same kind of fault as [P28](a-doubt-ended-before-the-gaps-were-shown.md).

**Fix.** An answer whose head is not firm doubts every item that is not listed.

**Found by** reading.
