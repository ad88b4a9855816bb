# Allowed mail was rejected long after the edit that allowed it (M19)

**Found by** a tester, with real Postfix.

**How it showed.** Three seconds after an edit, 21 of 40 messages that came four at a time were rejected. And a good edit was lost if a typo followed it before any mail came.

**Cause.** The file was read only when a message asked for the list. One caller waited for that, and the others got the old list, however old.

**Fix.** The node looks at the file every 0.4 s, and no caller ever waits.

**Cost.** Two or three calls of `stat` a second, on an idle node too.

**Test.** `TestAnEditOfTheAllowListIsReadThoughNoMailComes` in `internal/node`. The package's own tests now start `Follow`.

**Attacked.** A tester found that the timer could read a file in mid-rewrite and keep it as an empty list, and that some replacements were never read: [M30 and M31](a-rewrite-emptied-the-allow-list.md).
