# A gateway's full queue dropped keys without a word (D90)

**Found by** a review of the fix for [D74](a-gateways-waiting-mail-was-sent-in-a-burst.md).

**How it showed.** While its node is paused, a gateway keeps the keys of 4,096 messages. For later ones the log said only that the node had not answered, as it does for those that are kept.
Nothing confirmed was lost: such mail is delivered as `unavailable`, and no node has accepted its keys.

**Cause.** The branch for a full queue was empty.

**Fix.** It logs each such message, with its queue id.

**Cost.** A second line of log for each.

**Test.** `TestMailThatFindsNoRoomToWaitIsLogged`, in `internal/mail/scan`.
