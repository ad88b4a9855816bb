# Seeding learnt from mail that Thunderbird had deleted, and took some of its files for one message (M91, M92)

**Found by** trying the forms of mbox that Thunderbird's users describe. Thunderbird was not run.

**How it showed.** A domain whose every message had been moved to the junk folder became known from the inbox (M91). A file whose separators have the year before the time, or no date, gave only its first message (M92).

**Cause.** Thunderbird only flags a message in `X-Mozilla-Status` when it is deleted or moved, until the folder is compacted. And a separator had to have a time, and then a year.

**Fix.** Seeding leaves out what has that flag, and those separators count.

**Cost.** Wanted mail that was moved is learnt only from the folder that it went to. `replay` still reads deleted mail, which did arrive.

**Tests.** `TestSeedingLeavesOutWhatThunderbirdHasDeleted` in `internal/mail/known`, and `TestThunderbirdsSeparatorsDivideAnMbox` in `internal/mail/mailbox`.
