package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// showing is an entry with the first answer that showed it.
type showing struct {
	history.Entry
	first history.Answer
}

// verdicts on one entry: the violations of promise 2 and of the count's upper
// bound, if any.
type verdicts struct{ notListed, count string }

// checkEntries holds every entry that an honest peer showed, stale or not, to
// promise 2 and to the count's upper bound.
func (r *run) checkEntries(res *Result) {
	shown := r.showings()
	for _, v := range each(len(shown), func(i int) verdicts { return r.judgeEntry(shown[i]) }) {
		res.judge(NotListed, v.notListed)
		if v.notListed == "" {
			res.judge(Count, v.count)
		}
	}
	r.checkLate(res, shown)
	if len(r.feed.lists) == 0 {
		return // Nobody looked, so nothing was seen to stay off the lists.
	}
	for item := range history.ItemID(len(r.Items)) {
		if len(r.feed.sightings.of(item)) == 0 && len(r.certified.of(item)) == 0 && r.isRare(item) {
			res.judge(NotListed, "")
		}
	}
}

// isRare reports whether an item had too few holders for a listing in the whole run.
func (r *run) isRare(item history.ItemID) bool {
	return len(r.deliveries.of(item)) < r.threshold || len(r.mayHold(item, Span{-forever, forever})) < r.threshold
}

// standsFor says whether a list that gives one entry for an item may also have another.
// It gives a popular one before any that is only reported, and otherwise the highest count.
func standsFor(given, other history.Entry) bool {
	if given.Count > 0 && given.Reported != other.Reported {
		return other.Reported
	}
	return given.Count >= other.Count
}

// showings returns each entry once.
func (r *run) showings() []showing {
	var shown []showing
	known := map[history.Entry]bool{}
	add := func(e history.Entry, a history.Answer) {
		if e.Count != 0 && !known[e] {
			known[e] = true
			shown = append(shown, showing{Entry: e, first: a})
		}
	}
	seen := make([]bool, len(r.Entries))
	for _, l := range r.feed.lists {
		for _, id := range l.Entries {
			if !seen[id] {
				seen[id] = true
				add(r.Entries[id], l.Answer)
			}
		}
	}
	for _, l := range r.Lookups {
		if r.answered(l.Answer) {
			add(l.Entry, l.Answer)
		}
	}
	return shown
}

func (r *run) judgeEntry(s showing) verdicts {
	covered := r.covered(s.CountedIn - s.LateBy)
	// Nothing can be counted before it is delivered.
	holders := r.mayHold(s.Item, Span{covered.From, min(covered.To, s.first.Received+1)})
	switch {
	case len(holders) < r.threshold:
		return verdicts{notListed: r.overstated(s, holders, fmt.Sprintf("is under the threshold of %d", r.threshold))}
	case s.Count < 0 || s.Count > r.mostCount(s.Item, holders):
		return verdicts{count: r.overstated(s, holders, fmt.Sprintf("allows %d at most", r.mostCount(s.Item, holders)))}
	}
	return verdicts{}
}

func (r *run) overstated(s showing, holders []int, why string) string {
	peers := []int{s.first.Peer}
	for _, sg := range r.feed.sightings.of(s.Item) {
		if r.Entries[sg.entry] == s.Entry {
			peers = append(peers, r.feed.lists[sg.list].Peer)
		}
	}
	slices.Sort(peers)
	covered := r.covered(s.CountedIn - s.LateBy)
	return fmt.Sprintf("%s was listed with count %d in epoch %d, first by %s, in all by %s; but H + B = %d %s from %s until then or %s, which %s",
		r.name(s.Item), s.Count, s.CountedIn, asked(s.first), some(slices.Compact(peers)),
		len(holders), some(holders), at(covered.From), at(covered.To), why)
}
