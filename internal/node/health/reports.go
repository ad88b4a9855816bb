package health

import (
	"time"

	"tallyfold.org/tallyfold/client"
)

func (f Facts) reportsInDoubt() *client.Trouble {
	switch {
	case f.Status.Stale:
	case len(f.Awaited) > 0:
		return finding("catching_up", "if this lasts, ask their operators to start them, or the authorities to drop them",
			"this node cannot yet confirm who has reported a message: peers %v keep the same reports and are silent, and may have saved some that it lacks", f.Awaited)
	case f.Inheriting:
		return finding("catching_up", "wait, usually for up to three epochs, and restore, move or retire no other member meanwhile",
			"the reports from before roster %d are still being handed over, and this node is not ready until every committee has them", f.InForce.Version)
	case f.LostUntil > 0 && f.LostUntil >= f.Status.Epoch:
		fix := "if members are away, ask their operators to start them; otherwise wait, and in future move or restore only a few members at a time"
		if f.Rebooted {
			fix = "most of them have been rebooted together; unless this one was booted from a snapshot, restart it once with trust_disk = true in node.toml, and ask the other operators to do the same"
		}
		return finding("catching_up", fix,
			"none of the members that keep the same reports as this node is sure to have them all, so a question about who has reported a message may get a stale answer until %s", f.Genesis.StartOf(f.LostUntil+1).UTC().Format(time.RFC3339))
	}
	return nil
}
