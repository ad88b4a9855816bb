# The milter exited when descriptors ran out (X311)

**Found by** a model that had not written the code.

**How it showed.** With a limit of 256, 300 connections ended the milter, and under `setup --alone` in the foreground the node too.

**Cause.** The milter's library stops at any error of `accept`.

**Fix.** Unless the port has been closed, it logs the error and tries again after 250 ms.

**Test.** `TestTheMilterOutlastsAShortageOfDescriptors` (`internal/mail/milter`).
