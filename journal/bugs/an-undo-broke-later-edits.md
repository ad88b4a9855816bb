# `connect postfix --undo` broke later edits (Z300, Z301)

**Found by** a model that used the package as a new postmaster would.

**How it showed.** After postscreen was turned on, the undo removed the service `inbound` while `smtpd/pass` named it, and port 25 took no mail (Z300). With a table appended to `header_checks`, it deleted the site's own checks (Z301). Both exited 0.

**Cause.** It undid each setting by itself, and took it that nothing else used ours.

**Fix.** The site's checks take the place of the reference to `common_header_checks`, wherever in the list that now is. The result is then read again. If any setting still names a parameter or a service that would go, or an edit would be out of force, the undo names it and changes nothing.

**Cost.** A site that has moved our options by hand must take them out by hand.

**Tests.** `TestConnectAndUndoOnGeneratedSites`, `TestAnUndoThatWouldCloseAPortIsRefused` and, on files that 255bbc7b wrote, `TestWhatAnEarlierReleaseConnectedIsMendedAndUndone` (`e2e/mail`).
