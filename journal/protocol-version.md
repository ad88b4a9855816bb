# Protocol 3

Frames, signatures and log records changed together, and no network is deployed. So version 3 replaces 2, and no program speaks both.

- **Links.** Two members refuse each other in the TLS hello, and each notes what the other offered. The old one already said "most neighbours no longer speak protocol 2".
  The new one would have said that it was cut off, since it compared only with the version that the roster has switched on; it now says that its neighbours run an older tallyfold.
- **Followers.** A member cannot tell a guest why it refuses it. So a follower offers the former versions last, and hangs up if one is picked. An old follower of new members says only that none answers.
- **Authorities.** Their paths now begin with `/v3`. An old caller is told to install a newer tallyfold, and a new one says that the authority runs an older.
- **The log.** A file's name now ends in `.v3.log`. A node that finds another format refuses to start, and says to move those files away. An old program does not take the new files for logs, so it cannot misread them either.
  Remembered listings keep their format.

`e2e/upgrade_test.go` builds the version after the newest, whichever that is, and so now rolls a network from 3 to 4.
`TestTheVersionBeforeTheOldestIsRefusedByName`, `TestAnOlderProgramIsRefusedByName` and `TestDataThatIsNotItsOwnIsRefusedWithTheCure` cover the rest.

## Protocol 4

Heartbeats gained a census, Inventories a radius, and a version takes the claims of more newcomers. A node of version 3 would misread the first, and take the last for forgeries.
So 4 replaces 3 on links, in the same way. The log's format and the authorities' paths are unchanged.

## Protocol 5

A claim's first byte can now name [a later key](bugs/a-drawn-claim-meets-none-under-a-new-key.md). In a tester's run with both programs, each node of version 4 took such claims for malformed, and banned honest neighbours 3 to 10 times.
So 5 replaces 4 on links, in the same way.
