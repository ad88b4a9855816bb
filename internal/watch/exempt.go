package watch

// This file follows the copies that were left out of a listing's event, since an entry that allows them may be removed.

import (
	"context"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

type exempt struct {
	// listedAs has the key of each one's listing.
	listedAs map[arrival]string
	nextTry  time.Time
}

func (e *exempt) add(c client.Copy, key string) {
	if e.listedAs == nil {
		e.listedAs = map[arrival]string{}
	}
	e.listedAs[arrivalOf(c)] = key
}

// findUnexempted adds to the gap the keys of those that are exempt no longer. The node is asked a hundredth of the time, or once a minute.
func (w *Watcher) findUnexempted(ctx context.Context) error {
	began := time.Now()
	if len(w.exempt.listedAs) == 0 || began.Before(w.exempt.nextTry) {
		return nil
	}
	status, err := w.Node.Status(ctx)
	if err != nil {
		return err
	}
	var still exempt
	var freed []client.Copy
	for keys := range slices.Chunk(lo.UniqValues(w.exempt.listedAs), client.MaxBatch) {
		copies, err := w.Node.Copies(ctx, keys...)
		if err != nil {
			return err
		}
		for _, c := range copies {
			if key, was := w.exempt.listedAs[arrivalOf(c)]; was && c.Exempt {
				still.add(c, key)
			} else if was {
				freed = append(freed, c)
			}
		}
	}
	w.gap.miss(status.Schemes, freed)
	still.nextTry = began.Add(min(100*time.Since(began), time.Minute))
	w.exempt = still
	return nil
}
