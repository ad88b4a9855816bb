package watch

// This file follows the site's own reports of spam.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// toldFor is longer than the node keeps a copy.
const toldFor = 8 * 24 * time.Hour

// site is as of what has been told.
type site struct {
	cursor string
	// unavailable is the node's count of the copies that it was given only after their delivery.
	unavailable uint64
	// exempt has the keys of copies that the reports would make spam, if their clearing or their entry ended. They are asked about from nextTry on.
	exempt  []string
	nextTry time.Time
	// told has the kind of the last event that named each copy.
	told map[arrival]string
}

// pollSite changes nothing if it fails. A message has several keys, so each copy is named under the first, and a key with none is left out.
func (w *Watcher) pollSite(ctx context.Context) (events []Event, err error) {
	if w.NoCopies {
		return nil, nil
	}
	changes, err := w.Node.LocalSpam(ctx, w.site.cursor)
	if err != nil {
		return nil, err
	}
	copies, next, err := w.site.copies(ctx, w.Node, changes)
	if err != nil {
		return nil, err
	}
	if len(copies) > 0 {
		next.told = lo.PickBy(next.told, func(a arrival, _ string) bool { return time.Since(time.Unix(a.at, 0)) < toldFor })
	}
	named, byKey, told := map[client.Delivery]bool{}, map[string]int{}, map[arrival]string{}
	for _, c := range copies {
		e, concerned := siteEvent(changes, c)
		if c.Exempt && next.told[arrivalOf(c)] == Listed {
			delete(next.told, arrivalOf(c))
		}
		if !concerned || next.told[arrivalOf(c)] == e.Kind {
			continue
		}
		if told[arrivalOf(c)] = e.Kind; named[c.Delivery] {
			continue
		}
		named[c.Delivery] = c.QueueID != ""
		if _, begun := byKey[e.Fingerprint]; !begun {
			byKey[e.Fingerprint], events = len(events), append(events, e)
		}
		event := &events[byKey[e.Fingerprint]]
		event.Copies = append(event.Copies, c)
	}
	maps.Copy(next.told, told)
	w.site = next
	return events, nil
}

// copies returns those whose verdict may have changed: by a report or its withdrawal, by coming too late for one, or by being exempt no more.
func (s site) copies(ctx context.Context, node *client.Client, changes client.LocalSpam) (found []client.Copy, next site, err error) {
	began, next := time.Now(), s
	status, err := node.Status(ctx)
	if err != nil {
		return nil, s, err
	}
	next.cursor, next.unavailable = changes.Cursor, status.Counters["mail_unavailable"]
	keys, due := slices.Concat(changes.Keys, changes.Withdrawn), !began.Before(s.nextTry)
	if due {
		keys, next.exempt = append(keys, s.exempt...), nil
	}
	// A node that has started again may have reached the same count, but has another cursor.
	if next.unavailable != s.unavailable || next.unavailable > 0 && next.cursor != s.cursor {
		unjudged, err := node.UnjudgedCopies(ctx)
		if err != nil {
			return nil, s, err
		}
		keys = append(keys, lo.FlatMap(unjudged, func(c client.Copy, _ int) []string { return c.Keys[:min(1, len(c.Keys))] })...)
	}
	for some := range slices.Chunk(lo.Uniq(keys), client.MaxBatch) {
		copies, err := node.CopiesNow(ctx, some...)
		if err != nil {
			return nil, s, err
		}
		found = append(found, copies...)
	}
	for _, c := range found {
		if c.Exempt && len(c.Keys) > 0 {
			next.exempt = append(next.exempt, c.Keys[0])
		}
	}
	if next.exempt = lo.Uniq(next.exempt); due {
		next.nextTry = began.Add(min(100*time.Since(began), time.Minute))
	}
	return found, next, nil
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
	if e.Kind != Listed || c.SpamBy == nil || !c.SpamBy.Local {
		return e, false
	}
	e.Fingerprint = c.SpamBy.Fingerprint
	return e, true
}
