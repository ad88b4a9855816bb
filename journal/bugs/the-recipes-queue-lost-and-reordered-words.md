# Dovecot's recipe lost a report, showed its queue, and let a report overtake its withdrawal (X401, X407, X402)

**Found by** a model that had not written the code.

| | how it showed | cause | fix |
|---|---|---|---|
| X401 | With a full home and the node up, a move to Junk reported nothing. | The script read the message straight into its queue, and gave up if that failed. | It reads into `/dev/shm`, and posts from there if the queue has no room. |
| X407 | With mail in the home itself, one report left an IMAP folder `tallyfold-unsent` for good. | The folder was never removed. | It is removed once it is empty. |
| X402 | The node was paused for 10 s, and users moved mail to Junk and back. Some reports stood. | `curl` gave up, but the milter's call went on, and raced the withdrawal. | One user's calls take turns at the scan port. And a word that replaces an unanswered one is sent again 5 s after it is taken, since a paused process reads its waiting requests in any order. |

| option | why not |
|---|---|
| a name with a dot for the queue | in a Maildir that is just how a folder is named |
| `~/tmp` | a Maildir hides it, but an mbox would not |
| post first, and queue only on failure | Dovecot kills the script after 10 s, which could lose the report |
| date each word, and have the node keep the latest | it is exact, but changes the API and the file of reports |

**Cost.** One more copy of each message, in memory. In such a layout the folder still shows while something waits. With a full home there is one try.
A request that a paused process reads over 5 s after a later one could still overtake it.

**Tests.** `e2e/mail.TestAReportIsSentThoughTheHomeIsFull`, `TestAReportThatIsTakenLeavesNoFolderInTheHome`, `TestAWithdrawalOutlastsAReportThatArrivesAfterIt`, and `scan.TestAWithdrawalWaitsForItsUsersReport`.
