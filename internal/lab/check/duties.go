package check

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// duty is promise 1 falling due: H reached the popular share at from, so by two epochs later the
// item must be listed. Its count must be three quarters of H, or all that a sample of H proves.
type duty struct {
	from    Time
	holders int // H
	least   int // the lowest count that meets the duty
}

// dutyAt returns the duty to the peers that are now inside a window, of whom there are so many.
func (r *run) dutyAt(t Time, w *window, holders int) duty {
	least := (holders*(100-countPercent) + 99) / 100
	if !r.estimates(holders) {
		return duty{t, holders, least}
	}
	if !r.owesMargin() {
		least = 0
	}
	var peers []int
	for p, takings := range w.inside {
		if takings > 0 {
			peers = append(peers, p)
		}
	}
	return duty{t, holders, max(least, r.estimate(unluckiest, w.item, peers))}
}

// window tells how many peers took an item within the counting window, for
// every such span. Taking i surely lies in the span that ends at w if it was
// answered by w, and sent no more than that window before w.
type window struct {
	item    history.ItemID
	takings []history.Answer
	edges   []edge // of the range of w, for each taking
	inside  []int  // by peer
}

func (r *run) newWindow(item history.ItemID, takings []history.Answer) *window {
	w := &window{item: item, takings: takings, inside: make([]int, r.Header.Nodes)}
	for i, a := range takings {
		if last := a.Sent + r.together(); a.Received <= last {
			w.edges = append(w.edges, edge{a.Received, i, +1}, edge{last + 1, i, -1})
		}
	}
	sortEdges(w.edges)
	return w
}

// slide visits each span that ends with a taking that counts, and gives the
// number of peers with such a taking in it.
func (w *window) slide(counts func(history.Answer) bool, visit func(end Time, peers int)) {
	peers := 0
	for _, e := range w.edges {
		a := w.takings[e.of]
		if !counts(a) {
			continue
		}
		before := w.inside[a.Peer]
		if w.inside[a.Peer] += e.step; before == 0 || w.inside[a.Peer] == 0 {
			peers += e.step
		}
		if e.step > 0 {
			visit(e.at, peers)
		}
	}
}

// crowded returns the ends of the spans with at least so many peers, in order.
func (w *window) crowded(peers int) []Time {
	var ends []Time
	w.slide(func(history.Answer) bool { return true }, func(end Time, n int) {
		if n >= peers {
			ends = append(ends, end)
		}
	})
	return slices.Compact(ends)
}

// deadline is when a duty that arises at t must have been met.
func (r *run) deadline(t Time) Time { return t + listingEpochs*r.Header.Epoch }

// clear reports whether nothing in a set touches a duty that arises at t. The
// audit's own faults come after the watch, and excuse nothing.
func (r *run) clear(ss spans, t Time) bool {
	return !ss.touches(t, min(r.deadline(t), r.watched-1))
}

// duties returns an item's duties in order. One arises whenever a taking
// ends a crowded span, and whenever a holder or the network comes back.
func (r *run) duties(w *window, crowded []Time) []duty {
	var duties []duty
	add := func(t Time, owed func(*window, Time) duty) {
		if t >= r.watched || !r.clear(r.reach.unchecked, t) {
			return
		}
		if d := owed(w, t); d.holders >= r.needed {
			duties = append(duties, d)
		}
	}
	for _, t := range crowded {
		add(t, r.freshDuty)
	}
	for _, t := range r.comebacks(w.takings, crowded[0]) {
		add(t, r.remainingDuty)
	}
	slices.SortStableFunc(duties, func(a, b duty) int { return cmp.Compare(a.from, b.from) })
	return duties
}

// comebacks returns the times after since when one of the takers, or enough of
// the network, became reachable while the item was held.
func (r *run) comebacks(takings []history.Answer, since Time) []Time {
	var times []Time
	for _, a := range takings {
		for _, ss := range []spans{r.reach.out[a.Peer], r.reach.unchecked} {
			for _, s := range ss {
				if s.To > max(since, a.Received) && s.To < r.heldUntil(a.Sent) {
					times = append(times, s.To)
				}
			}
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// freshDuty is that of the span that ends at t.
func (r *run) freshDuty(w *window, t Time) duty {
	return r.dutyWith(w, t, func(a history.Answer) bool { return t <= a.Sent+r.Header.Epoch })
}

// dutyWith is that to the recent takings that stay, and, if there are any, to the earlier ones that still count.
func (r *run) dutyWith(w *window, t Time, recent func(history.Answer) bool) duty {
	isNew := func(a history.Answer) bool { return a.Received <= t && recent(a) && r.stays(w.item, a, t) }
	holders, anyNew := 0, slices.ContainsFunc(w.takings, isNew)
	for _, a := range w.takings {
		if anyNew && w.inside[a.Peer] == 0 && (isNew(a) || r.stillCounts(w.item, a, t)) {
			w.inside[a.Peer]++
			holders++
		}
	}
	defer clear(w.inside)
	return r.dutyAt(t, w, holders)
}

// remainingDuty is the greatest of any span before t, in deliveries that
// are still held.
func (r *run) remainingDuty(w *window, t Time) (greatest duty) {
	if r.hasWindow() {
		return r.dutyWith(w, t, func(a history.Answer) bool { return r.stillHeld(a, t) })
	}
	w.slide(
		func(a history.Answer) bool { return a.Received <= t && r.stays(w.item, a, t) && r.stillHeld(a, t) },
		func(_ Time, peers int) {
			if d := r.dutyAt(t, w, peers); cmp.Or(d.least-greatest.least, d.holders-greatest.holders) > 0 {
				greatest = d
			}
		})
	return greatest
}

// stays reports whether a taker is in H for a duty that arises at t: it still
// has its disk, has an unbroken epoch in which to report, and is reachable at
// the deadline. An outage between those leaves it out for just that long.
// One whose report an honest member keeps is in H whatever becomes of it.
func (r *run) stays(item history.ItemID, a history.Answer, t Time) bool {
	out, last := r.reach.out[a.Peer], min(r.deadline(t), r.watched-1)
	inReach := !out.touches(t, min(t+r.Header.Epoch, last)) && !out.touches(last, last)
	return inReach && !r.reach.wipes[a.Peer].touches(a.Sent, min(t+r.Header.Epoch, last)) || r.keptFor(item, a, t, last)
}

// keptFor reports whether a taking was seen saved within an epoch of t, with the receipt of an honest member
// that still had its disk at the end, and was reachable until then.
func (r *run) keptFor(item history.ItemID, a history.Answer, t, end Time) bool {
	for _, i := range r.savings.of(item) {
		rep := r.Reports[i]
		signedFrom := r.endOf(rep.Body.ReportEpoch) - r.Header.Epoch
		if rep.Peer != a.Peer || rep.Received > t+r.Header.Epoch || rep.Body.ReportEpoch != r.epochAt(a.Sent) {
			continue
		}
		if slices.ContainsFunc(rep.Body.Receipts, func(rc history.Receipt) bool {
			m := rc.Member
			return slices.Contains(r.honest, m) && !r.reach.out[m].touches(t, end) && !r.reach.wipes[m].touches(signedFrom-clockBound, end)
		}) {
			return true
		}
	}
	return false
}

// stillHeld reports whether a peer that is reachable at t gets to report a
// delivery again: it is seen to have caught up while the delivery is held, or
// has a whole epoch to do so.
func (r *run) stillHeld(a history.Answer, t Time) bool {
	until := r.heldUntil(a.Sent)
	if a.Epoch > 0 && a.Epoch+1 == r.epochAt(a.Sent) { // Its clock was still in the epoch before.
		until = r.heldUntil(a.Sent - clockBound)
	}
	return t+r.Header.Epoch <= until || r.feed.freshAgain(a.Peer, t) < until
}
