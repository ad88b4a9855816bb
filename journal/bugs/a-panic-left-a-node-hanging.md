# A panic left a node hanging (J43, in part)

**Found by** a model that tested upgrades on real processes, and had not written the code.

**How it showed.** After a juror panicked, its node lived on, logged nothing and took mail, but never ticked again. systemd restarted nothing, and the panic was printed only at SIGTERM.

**Cause.** The tick loop had deferred its wait for the goroutine that syncs, which ends only with the node.

**Fix.** It waits after the loop, so a panic ends the process.

**Cost.** None.

**Test.** `node.TestAPanicInATickIsNotHeldUp`.
