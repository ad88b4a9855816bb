# A sweep moved a letter in an account that was a copy of another (X300)

**Found by** a model that had not written the code.

**How it showed.** After `cp -a` of a Maildir, the UID of one user's spam was moved in the other's inbox.

**Cause.** Messages were grouped, and named, by their folder's GUID, which a copy keeps.

**Fix.** Each change names the user, the folder, its GUID, the UIDs and the messages' GUIDs. Folders with one GUID take turns, and their paths tell an alias from a copy. If two of the node's copies have the same ids and differ, neither is moved.

**Cost.** Accounts that were all made from one skeleton are swept one at a time, with one more `doveadm` each.

**Test.** `e2e/mail.TestASweepTellsAnAccountFromItsCopy`, `sweep.TestTwoMessagesWithTheSameIDsAreMovedOnlyIfTheyAgree`.
