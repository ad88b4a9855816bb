package watch

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
)

// A gap is a time in which listings may have come and gone unseen. A node remembers only hashes, so it is asked about the keys of this relay's mail.
type gap struct {
	since time.Time
	// open has, by scheme, the keys of which the node has yet to say whether they were listed.
	open map[string][]string
	// missed has those of unjudged copies, which are told however old their listings are.
	missed  map[string]bool
	nextTry time.Time
}

// openGap may be repeated.
func (w *Watcher) openGap(ctx context.Context) error {
	status, err := w.Node.Status(ctx)
	if err != nil {
		return err
	}
	copies, err := w.Node.Copies(ctx)
	if err != nil {
		return err
	}
	if len(w.gap.open) == 0 || w.gap.since.IsZero() { // A listing is dated by the start of the epoch of its count, and lasts for some more.
		w.gap.since = w.Since.Add(-time.Duration((1 + rules.Retain) * status.EpochSeconds * float64(time.Second)))
	}
	var keys []string
	for _, c := range copies {
		keys = append(keys, c.Keys...)
	}
	w.gap.add(status.Schemes, keys)
	if w.cleared == nil { // It has just started, so it has not seen which clearings and allow entries ended.
		for _, c := range copies {
			if c.Exempt && len(c.Keys) > 0 {
				w.exempt.add(c, c.Keys[0])
			}
		}
		w.gap.miss(status.Schemes, slices.DeleteFunc(copies, func(c client.Copy) bool { return c.Exempt || c.Status != client.Cleared && !c.WasExempt }))
	}
	return nil
}

func (g *gap) add(schemes, keys []string) {
	open := map[string][]string{}
	for _, scheme := range schemes {
		if all := slices.Concat(g.open[scheme], keys); len(all) > 0 {
			slices.Sort(all)
			open[scheme] = slices.Compact(all)
		}
	}
	g.open = open
}

// settle returns the listings that the node remembers, and what is left while it fetches others. That can take days, so it is asked a tenth of the time.
func (g gap) settle(ctx context.Context, node *client.Client) (events []Event, left gap, err error) {
	began := time.Now()
	if began.Before(g.nextTry) {
		return nil, g, nil
	}
	left = gap{since: g.since, open: map[string][]string{}, missed: map[string]bool{}}
	for scheme, keys := range g.open {
		found, err := node.AllLookups(ctx, keys, scheme)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusBadRequest {
			continue // It has been voted out meanwhile.
		} else if err != nil {
			return nil, g, err
		}
		for _, v := range found.Results {
			switch m, missed := v.Remembered, g.missed[v.Fingerprint]; {
			case v.Status == client.Stale || v.MemoryUnread:
				left.open[scheme], left.missed[v.Fingerprint] = append(left.open[scheme], v.Fingerprint), missed
			case v.Cleared || v.Status == client.Popular && !missed:
			case v.Status == client.Popular:
				events = append(events, Event{Kind: Listed, Fingerprint: v.Fingerprint, Scheme: scheme, Status: v.Status, Count: v.Count})
			case m != nil && !m.Reported && (missed || float64(m.AgeSeconds) <= time.Since(g.since).Seconds()):
				events = append(events, Event{Kind: Listed, Fingerprint: v.Fingerprint, Scheme: scheme, Status: client.Remembered})
			}
		}
	}
	left.nextTry = began.Add(10 * time.Since(began))
	return events, left, nil
}
