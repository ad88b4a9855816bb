package check

import (
	"fmt"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkLate judges the entries that say they are late. Those expire later, so a peer's word for it is not enough.
func (r *run) checkLate(res *Result, shown []showing) {
	late := lo.Filter(shown, func(s showing, _ int) bool { return s.LateBy > 0 })
	if len(late) == 0 {
		return
	}
	listed := lo.GroupBy(r.commonEntries(), func(c common) history.ItemID { return c.Item })
	for _, s := range late {
		if why := r.judgeLate(s, listed[s.Item]); why != "" {
			res.blame(NotListed, fmt.Sprintf("%s was listed with count %d in epoch %d, late by %d, first by %s; but %s",
				r.name(s.Item), s.Count, s.CountedIn, s.LateBy, asked(s.first), why))
		}
	}
}

func (r *run) judgeLate(s showing, listed []common) string {
	heldIn := s.CountedIn - s.LateBy
	// The juries of two epochs or versions can each list it before they hear of the other's.
	repeated := func(c common) bool {
		return c.Count >= s.Count && c.CountedIn >= heldIn && c.at < r.endOf(s.CountedIn-listingEpochs)
	}
	switch {
	case s.LateBy <= listingEpochs:
		return "that is in time"
	case s.CountedIn > r.epochAt(s.first.Received+clockBound):
		return "that epoch had not begun"
	case slices.ContainsFunc(listed, repeated) && r.mostStayed(r.held(heldIn).From, s.first.Received):
		return "most honest peers had long shown that count"
	}
	return ""
}

// mostStayed reports whether so many honest peers were in reach throughout that any jury knew what had been listed.
func (r *run) mostStayed(from, to Time) bool {
	e := r.eraAt(to)
	stayed := lo.CountBy(e.honest, func(p int) bool { return !r.reach.out[p].touches(from, to) })
	return e.members-stayed <= mostOutOfPlay(e.members)
}
