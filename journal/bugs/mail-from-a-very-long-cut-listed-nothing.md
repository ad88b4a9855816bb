# Mail from a very long cut was tallied, but listed nothing (Y20, Y21)

**How it showed.** After over 64 epochs away, tallies were complete and the items `not_popular`. That befell a stamp whose relay had been dropped meanwhile (Y20), and reports that were saved on the small side of a cut (Y21). The second came with [the arrears](../one-queue-for-confirmed-mail.md).

**Cause.** Neither was renewed, so each had only a late proof. Jurors take so old a proof for a repeat.

**Fix.** A relay that has come back renews the stamps of its former id. With a window, a holder also renews a report whose receipt came while it was cut off.

**Tests.** The case "it returns much later" of `TestMailFromACutCountsWhateverTheRelaysIdAndKeyHaveBecome`, and `TestMailThatIsSavedOnTheSmallSideOfALongCutIsListed` (`internal/lab/ambush`).

**Cost, and what is left.** More renewals after a cut.
That a receipt came in a cut is not logged: a holder that restarts before the epoch closes does not renew that report. Nor does one that is gone.

**A renewal that is lost.** A former id's gets no receipt. We dropped it on every path, and members still listed the item, since they fetch the stamp and jurors now remember for longer. But those that had restarted did not:
they took any report from before the roster version for a part of its hand-over. They now do so only until they have caught up. `TestAFormerIdsStampCountsThoughItsRenewalIsLost` shows it; it has not run on real processes.

**Found by** a model that attacked the fixes, and had not written them.
