# `report --undo FILE` left a newsletter spam (Z303)

**Found by** a model that had not written the code.

**How it showed.** Each copy had its reader's own link. An undo with a third reader's copy said `not_reported`.

**Cause.** The template's key marked it, and only reports of the exact key were withdrawn.

**Fix.** A withdrawal also ends the reports under every key that makes the message spam.

**Cost.** None.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`, `e2e/mail.TestTheMilterWhySweepAndWatchAgree`.
