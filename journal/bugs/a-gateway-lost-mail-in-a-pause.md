# A gateway lost the mail that came while its node was paused (D64)

**How it showed.** A node was paused for 4 s, and its gateway got a copy meanwhile. Neither the stamp nor the claim was reported, and the campaign was not listed. Without a source key the same copy counted.

**Cause.** A gateway first [asks for its node's id](gateway-kept-old-id.md). That used up the timeout, so the message was never sent, and could not wait in the node's socket.

**Fix.** The mail gets its result at the timeout, as before. Its keys go on waiting for the id, and are then stamped and reported with their own date.

**What would not do.** Stamping with the last id fails for a milter's first message, and for the first since a follower was admitted.

**Cost.** The milter holds up to 4,096 messages' keys for up to ten minutes, and loses those if it is stopped too. If the id comes just before the timeout, a message may be sent twice; it counts once.

**Test.** `TestAGatewayReportsWhatCameWhileItsNodeWasPaused`, in `internal/mail/scan`.

**Found by** a tester, on real processes.
