package check

import (
	"cmp"
	"slices"
)

// findDoubts returns when each peer could not rule out that only absent peers had some listing. Its list then says stale,
// since it may lack entries from before a restart. It must still answer, and still owes all that falls due.
func (r *run) findDoubts(excuses []spans) []spans {
	type restart struct {
		peer, index int
		at          Time
	}
	var restarts []restart
	doubts := make([]spans, r.Header.Nodes)
	for p, crashes := range r.reach.crashes {
		var starts []Time
		for _, o := range crashes {
			starts = append(starts, o.maybe.To)
		}
		for _, s := range excuses[p] { // So long without an update is like a restart.
			if back := s.To - catchUpWithin; s.To < forever && r.epochAt(back+clockBound) >= r.epochAt(s.From-clockBound)+noticeEpochs {
				starts = append(starts, back)
			}
		}
		for _, t := range starts {
			if t < forever {
				caughtUp := max(t+catchUpWithin, excuses[p].after(t))
				expired := r.endOf(r.epochAt(caughtUp+clockBound) + uint64(r.Header.Retain))
				restarts = append(restarts, restart{p, len(doubts[p]), t})
				doubts[p] = append(doubts[p], Span{t, min(expired+catchUpWithin, forever)})
			}
		}
	}
	slices.SortStableFunc(restarts, func(a, b restart) int { return cmp.Compare(a.at, b.at) })
	var absent spans // when any peer was, or was attacking
	for q := range doubts {
		absent = append(absent, slices.Concat(r.reach.out[q], spans{{r.attacking[q], forever}}).within(r.tenure[q])...)
	}
	absent = absent.merged()
	for _, s := range restarts {
		r.endDoubt(&doubts[s.peer][s.index], s.peer, r.unvouched(s.peer, doubts, absent))
	}
	// A peer that kept running may have lost touch meanwhile, and then waits for those neighbours: from their restart on, and no sooner.
	return each(len(doubts), func(p int) spans {
		found := slices.Clone(doubts[p])
		for _, u := range r.unvouched(p, doubts, absent).merged() {
			for _, q := range r.neighboursDuring(p, u.From, u.To) {
				for _, s := range doubts[q] {
					if from := max(u.From, s.From); from < min(u.To, s.To) {
						found = append(found, spans{{from, u.To}}.prolonged(catchUpWithin)...)
					}
				}
			}
		}
		return found.merged()
	})
}

// endDoubt cuts one short once its peer has had the time to catch up, with nothing to keep it unsure.
func (r *run) endDoubt(d *Span, peer int, unvouched spans) {
	var unsure spans
	for _, u := range append(unvouched, r.reach.out[peer]...) {
		if u.To > d.From {
			unsure = append(unsure, Span{u.From - catchUpWithin, u.To})
		}
	}
	if sure := unsure.merged().after(d.From); sure == d.From {
		d.To = d.From
	} else {
		d.To = min(d.To, sure+catchUpWithin)
	}
}

// unvouched returns when some peer was absent, and under half of this one's neighbours could vouch for it;
// or, where not all are its neighbours, no more than half of the network could.
func (r *run) unvouched(peer int, doubts []spans, anyAbsent spans) spans {
	return r.excusedByEra(func(e *era) spans { return r.unvouchedUnder(e, peer, doubts, anyAbsent) })
}

func (r *run) unvouchedUnder(version *era, peer int, doubts []spans, anyAbsent spans) (found spans) {
	const absent, unsure, unsureAnywhere = 0, 1, 2
	var edges []edge
	add := func(kind int, ss spans) {
		for _, s := range ss {
			edges = append(edges, edge{s.From, kind, +1}, edge{s.To, kind, -1})
		}
	}
	add(absent, anyAbsent)
	cannotVouch := func(q int) spans {
		return slices.Concat(r.recovering(q), doubts[q], spans{{r.attacking[q], forever}}).merged()
	}
	for _, q := range version.neighbours[peer] {
		add(unsure, cannotVouch(q))
	}
	all := len(version.neighbours[peer])
	if all > 0 && all < version.members-1 {
		for q := range doubts {
			if r.isMember(q, version.From) {
				add(unsureAnywhere, cannotVouch(q))
			}
		}
	}
	sortEdges(edges)
	var count [3]int
	for i, e := range edges {
		count[e.of] += e.step
		if count[absent] > 0 && (2*count[unsure] > all || 2*count[unsureAnywhere] >= version.members) && i+1 < len(edges) {
			found = append(found, Span{e.at, edges[i+1].at})
		}
	}
	return found
}
