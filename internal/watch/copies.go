package watch

import (
	"context"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
)

// complete gives events their date and their copies.
func (w *Watcher) complete(ctx context.Context, events []Event, epoch uint64) error {
	type naming struct {
		*Event
		client.Delivery
	}
	named := map[naming]bool{}
	byKey := map[string][]*Event{}
	for i := range events {
		e := &events[i]
		e.At, e.Epoch, e.Copies = time.Now().UTC().Truncate(time.Millisecond), epoch, []client.Copy{}
		if !w.NoCopies {
			byKey[e.Fingerprint] = append(byKey[e.Fingerprint], e)
		}
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(byKey)), client.MaxBatch) {
		copies, err := w.Node.Copies(ctx, keys...)
		if err != nil {
			return err
		}
		for _, c := range copies {
			for _, key := range slices.Compact(slices.Sorted(slices.Values(append([]string{c.ScoredBy}, c.Keys...)))) {
				_, asked := slices.BinarySearch(keys, key)
				for _, e := range byKey[key] {
					if c.Exempt && e.Kind == Listed {
						w.exempt.add(c, key)
					}
					if asked && e.concerns(c) && !named[naming{e, c.Delivery}] {
						named[naming{e, c.Delivery}] = c.QueueID != "" // The milter may have sent it twice.
						e.Copies = append(e.Copies, c)
					}
				}
			}
		}
	}
	return nil
}

func (e *Event) concerns(c client.Copy) bool {
	if e.Kind != Listed {
		if slices.Contains(c.Keys, e.Fingerprint) { // If the clearing covers it, that lifts a score by any key.
			return e.Kind == Cleared && c.ScoredBy != "" && c.Exempt
		}
		return e.Kind == Cleared && c.ScoredBy == e.Fingerprint
	}
	weakly := c.Status == client.Reported || c.Status == client.Related
	alreadySaid := c.ScoredBy == e.Fingerprint && (!weakly || e.Status == client.Reported)
	return slices.Contains(c.Keys, e.Fingerprint) && !alreadySaid && !c.Exempt
}
