# One person's unsigned mail was marked (M130, M132, M160)

**M130.** Codes, receipts and notices with none of our cues were marked: 32 of 61 kinds. [Sparing](../sparing.md#new-mail-through-postfix-m130) has the fix and its cost.

**M132.** A few words above a forwarded message were spared only if the subject began with an English or German tag. Their test had been given such a subject when it was ported.
The forward's own fields now show what it is, in any language, and the test has its old messages again.

**M160, open.** Mail that differs only by names, or by a code in lower case, has the form of a mail merge. No key may depend on what differs, so only a signature spares it.
