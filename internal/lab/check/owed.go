package check

// Promise 1 has deadlines, and so excuses whatever overlaps an outage. This file has none: once the network is well again,
// every item with enough confirmed reports must have been listed, and none again without a new copy or a higher count.

import (
	"fmt"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// settleEpochs is for how long before the watch ends the network must have been well, and an item's holders in reach.
const settleEpochs = listingEpochs + 1

// Owed is the account of the items that had enough holders.
type Owed struct {
	// Listed counts those that some honest peer showed, and Unjudged those that none did and that had no time to settle.
	Listed, Unjudged int
	// MayRepeat counts the listed ones of which liars may have made copies, so that a repeat would not show.
	MayRepeat int
	// Broken describes the rest, and the repeats.
	Broken []string
}

func (o Owed) String() string {
	return fmt.Sprintf("%d items with enough holders were listed, and %d never or twice; unjudged are %d that had no time, and the repeats of %d that liars claimed",
		o.Listed, len(o.Broken), o.Unjudged, o.MayRepeat)
}

// Err is nil if nothing is broken.
func (o Owed) Err() error {
	if len(o.Broken) == 0 {
		return nil
	}
	return fmt.Errorf("%v; the first: %s", o, o.Broken[0])
}

// Account is the part of Run that gives the result its Owed.
func Account(h *history.History) Owed { return newRun(h).account() }

func (r *run) account() (o Owed) {
	shown := lo.GroupBy(r.showings(), func(s showing) history.ItemID { return s.Item })
	well := r.endedWell()
	listed := lo.GroupBy(r.commonEntries(), func(c common) history.ItemID { return c.Item })
	for item := range history.ItemID(len(r.Items)) {
		if r.recipients(item) < r.needed {
			continue
		}
		takings := slices.DeleteFunc(r.acceptances(item), func(a history.Answer) bool { return !r.sampled(item, a.Peer) })
		switch {
		case shown[item] != nil:
			o.Listed++
			if r.Items[item].Scheme == claimScheme && r.claimants(item, forever-clockBound) != nil {
				o.MayRepeat++
			} else if why := r.findRepeat(shown[item], listed[item]); why != "" {
				o.Broken = append(o.Broken, why)
			}
		case r.newWindow(item, takings).crowded(r.needed) == nil:
		case well && r.hadTime(item, takings):
			o.Broken = append(o.Broken, fmt.Sprintf("%s was confirmed by %s, and never listed",
				r.name(item), some(sorted(lo.Map(takings, func(a history.Answer, _ int) int { return a.Peer })))))
		default:
			o.Unjudged++
		}
	}
	return o
}

func (r *run) lastEpochs() (from, to Time) {
	return r.watched - settleEpochs*r.Header.Epoch, r.watched - 1
}

// endedWell reports whether the last epochs had no outage, and most peers were current in them. A run may starve its machines without declaring an overload.
func (r *run) endedWell() bool {
	from, to := r.lastEpochs()
	a := r.newAudience()
	for _, t := range r.feed.turns {
		if t.at > to {
			break
		}
		if t.at > from && 2*a.current <= a.reachable {
			return false
		}
		a.take(t)
	}
	return 2*a.current > a.reachable && !r.reach.unchecked.touches(from, to)
}

// hadTime reports whether enough of an item's reports were there before the last epochs, and outlasted the faults.
func (r *run) hadTime(item history.ItemID, takings []history.Answer) bool {
	from, to := r.lastEpochs()
	_, loud := r.loudUntil[item]
	lasting := lo.Filter(takings, func(a history.Answer, _ int) bool {
		whole := !r.reach.out[a.Peer].touches(from, to) && !r.reach.wipes[a.Peer].touches(a.Sent, to)
		return a.Received < from && (whole || r.tenure[a.Peer].To > to && r.keptFor(item, a, a.Received, to))
	})
	return !loud && r.newWindow(item, lasting).crowded(r.needed) != nil
}

// findRepeat describes an entry that adds nothing to one which most honest peers had long shown, or returns "".
func (r *run) findRepeat(shown []showing, listed []common) string {
	for _, s := range shown {
		var newest uint64
		for _, d := range r.deliveries.of(s.Item) {
			if a := r.Posts[d.post].Answer; a.Sent <= s.first.Received {
				newest = max(newest, r.epochAt(a.Received+clockBound))
			}
		}
		for _, c := range listed {
			covers := c.Count >= s.Count && c.CountedIn+1 >= newest
			if covers && s.CountedIn > max(newest+1, c.CountedIn) && c.at < r.endOf(s.CountedIn-listingEpochs) {
				return fmt.Sprintf("%s was listed with count %d in epoch %d, and with %d in epoch %d, first by %s; but it had no copy after epoch %d",
					r.name(s.Item), c.Count, c.CountedIn, s.Count, s.CountedIn, asked(s.first), newest)
			}
		}
	}
	return ""
}
