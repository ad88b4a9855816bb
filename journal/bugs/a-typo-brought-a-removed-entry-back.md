# A typo brought a removed allow entry back (E33)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** An entry was removed in place. A bad line ten seconds later had its spam allowed again.

**Cause.** Within a minute of a rewrite, a bad line was taken for the rest of that rewrite.

**Fix.** A file that has only lost some entries is taken as finished after 5 s. One that is empty, or has gained an entry, still gets the minute: it cannot be told from a slow rewrite, and losing entries would refuse wanted mail.

**Test.** `TestATypoBringsBackNoEntryThatWasRemovedInPlace`.

**Cost.** A program that pauses for 5 s while it writes the same entries anew, and then writes a bad line, leaves only those that it had written.
