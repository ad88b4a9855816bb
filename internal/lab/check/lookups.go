package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkLookups ties lookups, on which a relay acts, to the lists, by which
// promise 1 is judged.
func (r *run) checkLookups(res *Result) {
	for _, l := range r.Lookups {
		if !r.answered(l.Answer) || l.Stale {
			continue
		}
		e := l.Entry
		switch {
		case l.Status == "popular" && (e.Count == 0 || r.expired(e, l.Epoch)):
			res.judge(NotListed, fmt.Sprintf("%s was popular at %s in epoch %d, on an entry with count %d from epoch %d",
				r.name(e.Item), asked(l.Answer), l.Epoch, e.Count, e.CountedIn))
		case l.Status != "popular":
			if shown, ok := r.listedThroughout(l); ok {
				res.judge(Listed, fmt.Sprintf("%s was %q at %s, whose list had shown it since %s",
					r.name(e.Item), l.Status, asked(l.Answer), at(shown)))
			}
		}
	}
}

func (r *run) expired(e history.Entry, epoch uint64) bool {
	return epoch > e.CountedIn+uint64(r.Header.Retain)
}

// listedThroughout reports whether the same process had shown an entry for the
// item before the lookup, which had not expired, and since when.
func (r *run) listedThroughout(l history.Lookup) (Time, bool) {
	for _, s := range slices.Backward(r.feed.sightings.of(l.Entry.Item)) {
		list, e := r.feed.lists[s.list], r.Entries[s.entry]
		if list.Peer != l.Peer || list.Received >= l.Sent {
			continue
		}
		restarted := slices.ContainsFunc(r.reach.crashes[l.Peer], func(o outage) bool {
			return o.maybe.From <= l.Received && list.Sent <= o.maybe.To
		})
		return list.Received, e.Count > 0 && !r.expired(e, l.Epoch) && !restarted
	}
	return 0, false
}
