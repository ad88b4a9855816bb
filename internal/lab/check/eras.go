package check

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// era is the time that one roster version governs.
type era struct {
	Span
	history.Version
	members    int
	honest     []int   // of the members
	neighbours [][]int // as each peer last named them
}

// withNewcomers returns a history whose header has every peer that there has been.
func withNewcomers(h *history.History) *history.History {
	all := *h
	head := &all.Header
	head.Nodes, head.Keys = h.Peers(), slices.Clip(head.Keys)
	if head.Sampling != nil {
		head.Sampling = new(*head.Sampling)
	}
	for _, v := range h.Succession() {
		for _, n := range v.Join {
			if head.Keys = append(head.Keys, n.Key); head.Sampling != nil {
				head.Sampling.KeySeeds = append(slices.Clip(head.Sampling.KeySeeds), n.KeySeed)
			}
		}
	}
	return &all
}

// readVersions finds the eras, and when each peer was on the roster.
func (r *run) readVersions() {
	first := history.Version{Number: 1, FromEpoch: 1, CommitteeSize: r.Header.CommitteeSize, Links: r.Header.Links}
	if s := r.Header.Sampling; s != nil {
		first.Seed = s.Seed
	}
	always := Span{-forever, forever}
	r.eras, r.tenure = []era{{Span: always, Version: first}}, slices.Repeat([]Span{always}, r.Header.Nodes)
	for i, v := range r.Succession() {
		from := r.endOf(v.FromEpoch - 1)
		r.eras[i].To = from
		r.eras = append(r.eras, era{Span: Span{from, forever}, Version: v})
		for _, n := range v.Join {
			r.tenure[n.Peer].From = from
		}
		for _, p := range v.Leave {
			r.tenure[p].To = from
		}
	}
	for i := range r.eras {
		e := &r.eras[i]
		e.neighbours = r.namedNeighbours(e.Span)
		for p, lies := range r.liar {
			if !r.isMember(p, e.From) {
				continue
			}
			if e.members++; !lies {
				e.honest = append(e.honest, p)
			}
		}
	}
}

// namedNeighbours leaves out the ends of an era, when a sound clock may be in another.
func (r *run) namedNeighbours(during Span) [][]int {
	neighbours := make([][]int, r.Header.Nodes)
	for _, s := range r.Statuses {
		if len(s.Neighbours) > 0 && during.From+clockBound <= s.Sent && s.Received < during.To-clockBound {
			neighbours[s.Peer] = s.Neighbours
		}
	}
	for p, named := range neighbours {
		neighbours[p] = slices.DeleteFunc(slices.Clone(named), func(q int) bool { return q < 0 || q >= r.Header.Nodes })
	}
	return neighbours
}

func (r *run) isMember(peer int, t Time) bool { return r.tenure[peer].touches(t, t) }

// hasJustLeft reports whether a peer's answer came when, by a sound clock, it may have been dropped.
func (r *run) hasJustLeft(a history.Answer) bool {
	end := r.tenure[a.Peer].To
	return (a.Stale || a.Epoch > 0 && r.endOf(a.Epoch-1) == end) && end-clockBound <= a.Received && a.Received < end
}

func (r *run) eraAt(t Time) *era {
	i := 0
	for i+1 < len(r.eras) && r.eras[i].To <= t {
		i++
	}
	return &r.eras[i]
}

// leastCommittee returns the size that a committee of a roster version must have. Of an unknown one, the first's is asked.
func (r *run) leastCommittee(version uint64) int {
	e := r.eras[max(0, slices.IndexFunc(r.eras, func(e era) bool { return e.Number == version }))]
	return min(e.CommitteeSize, e.members)
}

// neighboursDuring returns a peer's, under any version that a sound clock may have had in force from from to to.
func (r *run) neighboursDuring(peer int, from, to Time) (all []int) {
	for _, e := range r.eras {
		if e.touches(from-clockBound, to+clockBound) {
			all = append(all, e.neighbours[peer]...)
		}
	}
	return sorted(all)
}

// excusedByEra joins the excuses that hold under each version. One goes on into the next era for as long as a peer may take to catch up.
func (r *run) excusedByEra(under func(e *era) spans) (found spans) {
	for i, e := range r.eras {
		found = append(found, under(&r.eras[i]).within(Span{e.From - clockBound, e.To + catchUpWithin})...)
	}
	return found
}

// drawingEras returns those whose seeds an item's claims may be drawn from, or whose size may bound its count. Holders
// report under a version from the epoch before it begins until two after it has ended. Within a window, a later one may count them again.
func (r *run) drawingEras(by luck, item history.ItemID) []era {
	if len(r.eras) == 1 || len(r.deliveries.of(item)) == 0 {
		return r.eras
	}
	from, to := forever, -forever
	for _, d := range r.deliveries.of(item) {
		from, to = min(from, r.Posts[d.post].Sent), max(to, r.Posts[d.post].Received)
	}
	if len(r.claimants(item, forever)) > 0 {
		from, to = -forever, forever
	}
	if by == luckiest {
		to += Time(r.windowEpochs()+1-r.Header.Hold) * r.Header.Epoch
	}
	reach := Time(r.Header.Hold)*r.Header.Epoch + clockBound
	return slices.DeleteFunc(slices.Clone(r.eras), func(e era) bool { return !e.touches(from-reach, to+reach) })
}
