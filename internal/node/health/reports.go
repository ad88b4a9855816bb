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
			"this member signs no tally yet: peers %v of its committee are silent, and may have saved reports that it lacks", f.Awaited)
	case f.LostUntil > 0 && f.LostUntil >= f.Status.Epoch:
		return finding("catching_up", "wait; in future, move or restore only a few members at a time",
			"no member of this committee is sure to have kept its saved reports, so tallies may be stale until %s", f.Genesis.StartOf(f.LostUntil+1).UTC().Format(time.RFC3339))
	}
	return nil
}
