# A packaged follower that joined never counted, and could not restart (D40)

Tests: `cli.TestARunningFollowerBecomesTheMemberThatJoined`, `home.TestAFirstKeyThatRootAddsBelongsToTheNode`.

**How it showed.** A follower's service was running, and its operator gave the guide's `sudo tallyfold join --no-run`. The node stayed a follower, and discarded its mail. Restarted, it could not read its key.

**Cause.** A follower never read its settings again, and `systemctl enable --now` does nothing to a running service. And a key went to the owner of `keys/`, which root had just made.

**Fix.** A follower starts again once its settings are a member's and its key is on the roster. A new `keys/`, and the file `unused`, go to the owner of the node's folder.

**Attacked.** A `join` that was paused kept the port, and the node exited when it came to bind that. It now goes on following until the port is free (`TestAFollowerGoesOnWhileJoinHasItsPort`).

**Cost.** A follower reads `node.toml` every second.

**Found by** a tester, on real processes, with systemd's handing over of the folder imitated.
