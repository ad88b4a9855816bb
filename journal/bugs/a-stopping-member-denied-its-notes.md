# A member that was stopping signed a page with no notes (L31)

**How it showed.** In 18 of 20 stops by SIGTERM, a guest got a signed page that covered all hashes and had none of the member's 20 notes. With two of seven members lying and two stopping on slow disks, one that returned missed all 20 for good.

**Cause.** The store of past listings was closed before the last tick and sync, while guests were still served. A closed store looked like an empty one, so the member counted as heard. The mail ports denied remembered listings in the same moment.

**Fix.** A store gives no page before it is loaded or once it is closed, and after that a lookup says that it cannot tell.

**Test.** `TestAStoreThatIsNotOpenDeniesNothing` in `internal/node/remember`.

**Cost.** None.

**Found by** a tester, on real processes, attacking the fix for [D32](members-denied-notes-that-they-had.md).
