package check

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkLookups checks that a lookup, on which a relay acts, says popular only on an entry that has not expired.
func (r *run) checkLookups(res *Result) {
	for _, l := range r.Lookups {
		if !r.answered(l.Answer) || l.Stale || !l.Listed() {
			continue
		}
		if e := l.Entry; e.Count == 0 || r.expired(e, l.Epoch) {
			res.judge(NotListed, fmt.Sprintf("%s was popular at %s in epoch %d, on an entry with count %d from epoch %d",
				r.name(e.Item), asked(l.Answer), l.Epoch, e.Count, e.CountedIn))
		}
	}
}

func (r *run) expired(e history.Entry, epoch uint64) bool {
	return epoch > e.CountedIn+uint64(r.Header.Retain)
}
