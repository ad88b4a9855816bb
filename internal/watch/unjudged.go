package watch

// This file finds the copies that came while the node could not tell. Their listings may be of any age.

import (
	"context"
	"maps"
	"time"

	"tallyfold.org/tallyfold/client"
)

// unjudged is what has been seen of them.
type unjudged struct {
	// count is the node's, since it started.
	count uint64
	seen  map[arrival]bool
}

type arrival struct {
	client.Delivery
	at int64
}

// findUnjudged adds the keys of new ones to the gap. It may be repeated.
func (w *Watcher) findUnjudged(ctx context.Context, reset bool) error {
	status, err := w.Node.Status(ctx)
	count := status.Counters["mail_stale"] + status.Counters["mail_unavailable"]
	if err != nil || count == w.unjudged.count && !reset {
		return err
	}
	copies, err := w.Node.UnjudgedCopies(ctx)
	if err != nil {
		return err
	}
	seen, missed := map[arrival]bool{}, map[string]bool{}
	maps.Copy(missed, w.gap.missed)
	var keys []string
	for _, c := range copies {
		id := arrival{c.Delivery, c.At.Unix()}
		if seen[id] = true; c.Unjudged() && !w.unjudged.seen[id] && !c.At.Before(w.began.Truncate(time.Second)) {
			keys = append(keys, c.Keys...)
		}
	}
	for _, key := range keys {
		missed[key] = true
	}
	w.gap.add(status.Schemes, keys)
	w.unjudged, w.gap.missed = unjudged{count, seen}, missed
	return nil
}
