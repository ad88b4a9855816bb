# An edit of the allow list that once failed to be read was never read (M12)

**How it showed.** A node that was out of descriptors for a moment kept its old list until the next edit.

**Cause.** The file's size and time were recorded although the read had failed.

**Fix.** After an error of the disk the file is read again each second. The error is logged once.

Two neighbours were mended with it. The look at the file ran in a lookup's goroutine, so a hung disk hung one lookup a second; it now has its own, one at a time.
And a node that started again by itself to change its role exited on a bad line; it now keeps the list that it had.

**Cost.** When a disk hangs, one lookup waits 0.2 s.

**Tests.** `TestAnEditIsReadOnceItCanBe` and `TestALookupDoesNotWaitForAHungDisk` in `internal/mail/allow`; `TestABadLineInTheAllowListStopsNoChangeOfRole` in `internal/node`.

**Attacked.** By reading, with errors of `stat` and of the read, and an addition during a slow look. It held, and its test fails with the fix undone.

**Found by** a review of `2365766`.
