package watch

// This file finds the copies that no listing could mark for a time: the node could not tell, or they were cleared. Their listings may be of any age.

import (
	"context"
	"slices"
	"time"

	"github.com/samber/lo"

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

func arrivalOf(c client.Copy) arrival { return arrival{c.Delivery, c.Noted().Unix()} }

// findUnjudged adds to the gap the keys of new ones, and of those whose clearing has ended. It may be repeated.
func (w *Watcher) findUnjudged(ctx context.Context, reset bool, uncleared []string) error {
	status, err := w.Node.Status(ctx)
	count := status.Counters["mail_stale"] + status.Counters["mail_unavailable"]
	if err != nil || count == w.unjudged.count && !reset && len(uncleared) == 0 {
		return err
	}
	copies, err := w.Node.UnjudgedCopies(ctx)
	if err != nil {
		return err
	}
	seen := map[arrival]bool{}
	var missed []client.Copy
	for _, c := range copies {
		id := arrivalOf(c)
		if seen[id] = true; c.Unjudged() && !w.unjudged.seen[id] && !c.Noted().Before(w.began.Truncate(time.Second)) {
			missed = append(missed, c)
		}
	}
	for keys := range slices.Chunk(uncleared, client.MaxBatch) {
		freed, err := w.Node.Copies(ctx, keys...)
		if err != nil {
			return err
		}
		missed = append(missed, freed...)
	}
	w.gap.miss(status.Schemes, missed)
	w.unjudged = unjudged{count, seen}
	return nil
}

// miss has every key of some copies looked up, until the node can tell.
func (g *gap) miss(schemes []string, copies []client.Copy) {
	keys := lo.FlatMap(copies, func(c client.Copy, _ int) []string { return c.Keys })
	g.missed = lo.Assign(g.missed, lo.SliceToMap(keys, func(key string) (string, bool) { return key, true }))
	g.add(schemes, keys)
}
