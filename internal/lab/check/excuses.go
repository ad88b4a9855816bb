package check

import (
	"fmt"
	"slices"
	"time"
)

// A peer with no excuse may be stale or silent for staleAllowed in any staleWindow.
const (
	staleAllowed = 5 * time.Second
	staleWindow  = time.Minute
)

// findExcuses returns when each honest peer had a fault to explain being stale: it was out of
// reach, promise 1 was not checked, or half of its neighbours were out of reach or attacking.
// A fault goes on excusing for as long as a peer may take to catch up.
func (r *run) findExcuses() []spans {
	return each(r.Header.Nodes, func(p int) spans {
		if r.liar[p] {
			return nil
		}
		return slices.Concat(
			r.recovering(p), r.reach.outOfPlay.prolonged(catchUpWithin),
			r.reach.unchecked, r.excusedByEra(func(e *era) spans { return r.deserted(e.neighbours[p]) }),
		).merged()
	})
}

// recovering returns when a peer was out of reach, or catching up. A simulated restart may take no time at all.
func (r *run) recovering(peer int) spans {
	away := slices.Clone(r.reach.out[peer])
	for _, o := range r.reach.crashes[peer] {
		away = append(away, o.maybe)
	}
	return away.prolonged(catchUpWithin)
}

// deserted returns when half of a peer's neighbours, or more, were no help to it.
func (r *run) deserted(neighbours []int) spans {
	var edges []edge
	for _, q := range neighbours {
		away := append(r.recovering(q), Span{r.attacking[q], forever})
		for _, s := range away.merged() {
			edges = append(edges, edge{s.From, q, +1}, edge{s.To, q, -1})
		}
	}
	sortEdges(edges)
	var found spans
	away := 0
	for i, e := range edges {
		if away += e.step; 2*away >= len(neighbours) && i+1 < len(edges) {
			found = append(found, Span{e.at, edges[i+1].at})
		}
	}
	return found
}

// unexplained returns when, during the watch, each honest peer was stale or silent with no excuse.
func (r *run) unexplained() []spans {
	found, since := make([]spans, r.Header.Nodes), make([]Time, r.Header.Nodes)
	a := r.newAudience()
	end := func(p int, t Time) {
		if v := a.peers[p]; !v.speaking && !v.excused && !v.out {
			found[p] = append(found[p], Span{max(since[p], 0), min(t, r.watched)})
		}
		since[p] = t
	}
	for _, t := range r.feed.turns {
		end(t.peer, t.at)
		a.take(t)
	}
	for _, p := range r.honest {
		end(p, r.watched)
		found[p] = found[p].merged()
	}
	return found
}

// checkUnexplained judges the time spent stale. A peer is blamed once.
func (r *run) checkUnexplained(res *Result) {
	if len(r.Lists) == 0 {
		return // Nobody looked.
	}
	var total Time
	for p, stale := range r.unexplained() {
		total += stale.length(0, r.watched)
		tooLong := func(s Span) bool { return stale.length(s.From, s.From+staleWindow) > staleAllowed }
		if i := slices.IndexFunc(stale, tooLong); i >= 0 {
			from := stale[i].From
			res.blame(Stale, fmt.Sprintf("peer %d was stale or silent for %.1f s of the minute from %s, with no fault to explain it",
				p, stale.length(from, from+staleWindow).Seconds(), at(from)))
		}
	}
	res.Summary.UnexplainedStaleShare = ratio(total.Seconds(), r.watched.Seconds()*float64(len(r.honest)))
}
