# One person's unsigned mail was marked (M130, M132, M160)

**M130.** Codes, receipts and notices with none of our cues were marked: 32 of 61 kinds. [Sparing](../sparing.md#new-mail-through-postfix-m130) has the fix and its cost.

**M132.** A few words above a forwarded message were spared only if the subject began with an English or German tag. Their test had been given such a subject when it was ported.
The forward's own fields now show what it is, in any language, and the test has its old messages again.

**M160, narrowed.** Mail of under 60 words is now spared by the cues of a notice, or a code in lower-case groups. That spares seven of the ten kinds that were known, now in `TestNoWantedMailIsMarkedThroughPostfix`. The cues were written with those in view, and were not tried on fresh kinds.
It costs nothing on the corpus: of 1,896 spams, 637 can be marked and 31 are, before and after. A corpus of 2002 has little phishing that poses as a notice.

**Still open.** Mail that differs only by names has the form of a mail merge, which must be marked. Only a signature spares it.
