# A clock that jumped made known senders strangers

**How it showed.** With the clock two years ahead, in the moment before the node was stale, a known sender's message was counted as a stranger's, and its days were wiped and saved.

**Cause.** Senders were learnt by the machine's clock alone.

**Fix.** If that is more than a day from the node's epoch, a message is dated by the epoch.

**Cost.** On a node that has been cut off for over a day, all mail has the date of its last epoch.

**Tests.** `TestAClockThatJumpsAheadMakesNoKnownSenderAStranger` in `internal/node/api`.

**Found by** a developer who was mending or attacking the code beside it.
