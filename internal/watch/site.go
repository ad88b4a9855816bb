package watch

// This file follows the site's own reports of spam.

import (
	"context"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
)

// pollSite changes nothing if it fails. A message has several keys, so each copy is named under the first, and a key with none is left out.
func (w *Watcher) pollSite(ctx context.Context) (events []Event, err error) {
	if w.NoCopies {
		return nil, nil
	}
	changes, err := w.Node.LocalSpam(ctx, w.siteCursor)
	if err != nil {
		return nil, err
	}
	named, byKey := map[client.Delivery]bool{}, map[string]int{}
	for keys := range slices.Chunk(slices.Concat(changes.Keys, changes.Withdrawn), client.MaxBatch) {
		copies, err := w.Node.CopiesNow(ctx, keys...)
		if err != nil {
			return nil, err
		}
		for _, c := range copies {
			e, concerned := siteEvent(changes, c)
			if !concerned || named[c.Delivery] {
				continue
			}
			named[c.Delivery] = c.QueueID != ""
			if _, begun := byKey[e.Fingerprint]; !begun {
				byKey[e.Fingerprint], events = len(events), append(events, e)
			}
			told := &events[byKey[e.Fingerprint]]
			told.Copies = append(told.Copies, c)
		}
	}
	w.siteCursor = changes.Cursor
	return events, nil
}

// siteEvent returns the event, without its copies, that a copy belongs to.
func siteEvent(changes client.LocalSpam, c client.Copy) (Event, bool) {
	e, keys := Event{At: time.Now().UTC().Truncate(time.Millisecond), Epoch: changes.Epoch, Local: true}, []string(nil)
	switch {
	case c.Now == client.Spam && c.Status != client.Spam:
		e.Kind, e.Status, keys = Listed, client.Popular, changes.Keys
	case c.Now != client.Spam:
		e.Kind, keys = Withdrawn, changes.Withdrawn
	}
	for _, key := range c.Keys {
		if _, changed := slices.BinarySearch(keys, key); changed {
			e.Fingerprint = key
			return e, true
		}
	}
	return e, false
}
