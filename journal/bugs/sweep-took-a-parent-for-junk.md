# A user with Junk.Old and no Junk was never swept (X312)

**Found by** a model that had not written the code.

**How it showed.** "Mailbox doesn't exist", each minute.

**Cause.** `doveadm mailbox list` prints mere parents too.

**Fix.** The sweep asks for the folder's status.

**Cost.** None.

**Test.** `e2e/mail.TestASweepMakesJunkThoughThatIsAParentAlready`.
