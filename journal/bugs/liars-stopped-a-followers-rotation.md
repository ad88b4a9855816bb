# Two lying hosts stopped a follower's rotation (A3)

**How it showed.** Two hosts dropped their links in turn, for 2 s each. No host was ever rotated, liars inherited the place of each honest one that restarted,
and after 26 restarts all twelve lied. The follower then lacked listings, and was not stale.

**Cause.** Rotation waited until all twelve were serving.

**Fix.** It waits for that for 9 s at most. So no host stays for over eight minutes. And a follower whose hosts all withhold an update is now stale,
since [checkpoints](peers-behind-liars-denied-listed-items.md) name it.

**Test.** `TestLyingHostsCannotStopTheRotation`. It now asks for the listing itself, since being stale would have passed it.

**Cost.** A host can be replaced while others are failing, which leaves one fewer for a moment.

**Found by** a review of `2365766`.
