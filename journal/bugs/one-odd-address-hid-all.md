# One odd address kept all recipients from being counted (X313)

**Found by** a model that had not written the code.

**How it showed.** Twelve recipients and `"front desk"@` counted as one.

**Cause.** The count used the allow list's all-or-none list.

**Fix.** The plain addresses are passed on apart. An odd one still does not count, since one mailbox has any number of such spellings.

**Cost.** None.

**Test.** The two tests of [X307](outgoing-mail-was-bulk.md).
