// Package watch follows a node's list, and tells of each new listing and clearing, with this relay's copies of the message.
//
// Promise: an event rests on a current node's word. One that falls in an outage of the node comes after it, if the
// listing is still remembered or the clearing still holds. An outage may repeat an event.
package watch

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// pollEvery is how late a clearing may be told, and how soon a failure is tried again.
const pollEvery = time.Second

// The kinds of Event.
const (
	Listed    = "listed" // Or it was only reported, and is now popular.
	Cleared   = "cleared"
	Uncleared = "uncleared" // A clearing was undone, or has expired.
	Withdrawn = "withdrawn" // The site has taken back its own reports.
)

// Event is one line of `tallyfold watch --json`.
type Event struct {
	Kind        string    `json:"event"`
	At          time.Time `json:"at"`
	Epoch       uint64    `json:"epoch"`
	Fingerprint string    `json:"fingerprint"`
	Scheme      string    `json:"scheme,omitempty"`
	Status      string    `json:"status,omitempty"` // popular, reported or remembered
	Count       int       `json:"count,omitempty"`
	Local       bool      `json:"local,omitempty"` // It rests on the site's own reports.
	// Copies has the messages that a listing came too late for, or that a cleared key has scored.
	Copies []client.Copy `json:"copies"`
}

// Watcher is what Run needs.
type Watcher struct {
	Node *client.Client
	// Since is from when lapsed listings are wanted, as far as this relay has copies. If it is zero, none are.
	Since time.Time
	// NoCopies is for a node on another machine, which does not give them.
	NoCopies bool
	Tell     func([]Event) error
	// Trouble is given the first failure of each outage, and nil at its end.
	Trouble func(error)

	// All this is as of what has been told.
	listed   map[item]string
	cleared  map[string]bool
	cursor   string
	epoch    uint64
	gap      gap
	unjudged unjudged
	exempt   exempt
	site     site
	// began is the first Since, or else when the watcher first asked.
	began time.Time
}

type item struct{ scheme, fingerprint string }

var errStale = errors.New("the node is stale")

// Run begins with all that is listed or cleared now. It ends when ctx is done, Tell fails, or the node refuses this client.
func (w *Watcher) Run(ctx context.Context) error {
	for troubled := false; ; {
		own, siteErr := w.pollSite(ctx) // Those hold while the node is stale.
		if len(own) > 0 {
			if err := w.Tell(own); err != nil {
				return err
			}
		}
		events, err := w.poll(ctx)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusConflict && !w.NoCopies { // It is alone, so far.
			time.Sleep(pollEvery)
			err = siteErr
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code < http.StatusTooManyRequests {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		if troubled != (err != nil) {
			troubled = !troubled
			w.Trouble(err)
		}
		if err != nil {
			time.Sleep(pollEvery)
		} else if err := w.Tell(events); err != nil {
			return err
		}
	}
}

// poll changes nothing if it fails, but that the next reads the whole list: a node that is stale marks no copy of it.
func (w *Watcher) poll(ctx context.Context) (events []Event, err error) {
	began, cursor := time.Now(), w.cursor
	w.cursor, w.began = "", cmp.Or(w.began, w.Since, began)
	defer func() {
		if err != nil && w.Since.IsZero() { // It has started in an outage.
			w.Since = began
		}
	}()
	changes, err := w.changes(ctx, cursor)
	if err != nil {
		return nil, err
	}
	cleared, err := w.clearings(ctx)
	if err != nil {
		return nil, err
	}
	listed := map[item]string{}
	for _, e := range slices.Backward(changes.Items) { // Only an item's last change still holds.
		it := item{e.Scheme, e.Fingerprint}
		if _, later := listed[it]; later {
			continue
		}
		if listed[it] = e.Status; e.Count == 0 || e.Cleared {
			listed[it] = ""
		} else if changes.Reset || !w.hasTold(it, e.Status) {
			events = append(events, Event{Kind: Listed, Fingerprint: e.Fingerprint, Scheme: e.Scheme, Status: e.Status, Count: e.Count})
		}
	}
	slices.Reverse(events)
	if !w.Since.IsZero() && !w.NoCopies && (changes.Reset || changes.Epoch > w.epoch+1) { // No listing is so short as to fit in less.
		if err := w.openGap(ctx); err != nil {
			return nil, err
		}
	}
	uncleared := missingFrom(cleared, w.cleared)
	if !w.NoCopies {
		if err := w.findUnjudged(ctx, changes.Reset, uncleared); err != nil {
			return nil, err
		}
		if err := w.findUnexempted(ctx); err != nil {
			return nil, err
		}
	}
	lapsed, left, err := w.gap.settle(ctx, w.Node)
	if err != nil {
		return nil, err
	}
	for _, e := range lapsed {
		if e.Status == client.Popular { // The feed must not tell it again.
			listed[item{e.Scheme, e.Fingerprint}] = e.Status
		}
	}
	events = slices.Concat(eventsOf(Uncleared, uncleared), lapsed, events, eventsOf(Cleared, missingFrom(w.cleared, cleared)))
	events = lo.UniqBy(events, func(e Event) [4]string { return [4]string{e.Kind, e.Scheme, e.Fingerprint, e.Status} })
	if err := w.complete(ctx, events, changes.Epoch); err != nil {
		return nil, err
	}
	events = slices.DeleteFunc(events, w.isRepeat)
	if len(uncleared) > 0 { // What was listed while it was cleared has yet to be told.
		changes.Cursor, w.site.cursor = "", ""
	}
	if changes.Reset {
		w.listed = map[item]string{}
	}
	for it, status := range listed {
		if w.listed[it] = status; status == "" {
			delete(w.listed, it)
		}
	}
	w.cleared, w.cursor, w.epoch, w.Since, w.gap = cleared, changes.Cursor, changes.Epoch, began, left
	return events, nil
}

func (w *Watcher) hasTold(it item, status string) bool {
	return w.listed[it] == status || w.listed[it] == client.Popular
}

// isRepeat says whether a listing has been told, and no copy has gone unmarked since the last poll.
func (w *Watcher) isRepeat(e Event) bool {
	isNew := func(c client.Copy) bool { return !c.Noted().Before(w.Since.Truncate(time.Second)) }
	return e.Kind == Listed && !(w.gap.missed[e.Fingerprint] && len(e.Copies) > 0) && w.hasTold(item{e.Scheme, e.Fingerprint}, e.Status) && !slices.ContainsFunc(e.Copies, isNew)
}

// changes returns the whole list after a reset.
func (w *Watcher) changes(ctx context.Context, cursor string) (client.Changes, error) {
	changes, err := w.Node.Changes(ctx, cursor, pollEvery)
	if err == nil && changes.Reset && !changes.Stale {
		var all client.Page
		all, err = w.Node.AllPopular(ctx)
		changes.Items, changes.Stale = all.Items, all.Stale
	}
	if err == nil && changes.Stale {
		err = errStale
	}
	return changes, err
}

func (w *Watcher) clearings(ctx context.Context) (map[string]bool, error) {
	all, err := w.Node.Clearings(ctx)
	if err == nil && all.Stale {
		err = errStale
	}
	keys := map[string]bool{}
	for _, c := range all.Clearings {
		keys[c.Fingerprint] = true
	}
	return keys, err
}

// missingFrom returns, in order, those of some keys that a set lacks.
func missingFrom(set, keys map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(keys)), func(key string) bool { return set[key] })
}

func eventsOf(kind string, keys []string) []Event {
	return lo.Map(keys, func(key string, _ int) Event { return Event{Kind: kind, Fingerprint: key} })
}
