# The guide's `header_checks` line altered bodies (M4)

**How it showed.** A message that was forwarded as an attachment lost its `X-Tallyfold` line. That broke the outer signature, so a known sender was taken as unsigned.

**Cause.** Postfix's `mime_header_checks` and `nested_header_checks` default to `header_checks`.

**Fix.** The guide sets those two to nothing. The README and the milter's help had neither the rule nor any time limit, so a frozen milter held each
session for minutes. They now give the guide's settings.

**Cost.** An operator who has checks of his own must give those two settings his old value. The guide says so.

**Tests.** `TestTheGuidesSettingsLeaveABodyAsItWas`, which takes the settings from the guide, and `TestEveryPostfixRecipeHasTimeLimits`, in `e2e/mail`.

**Attacked.** Its test fails once the guide loses the two settings. A forged header with a bare CR in it was removed whole. It held.

**Found by** a review of `2365766`.
