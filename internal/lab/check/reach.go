package check

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// reach tells when each peer was out of reach. A fault takes time, so there
// are two readings: what may have been so excuses a node, and only what was
// surely so obliges it.
type reach struct {
	out       []spans // may have been down, paused, cut off, in trouble or off the roster
	stopped   []spans // may have been down or paused
	gone      []spans // surely was down or paused
	troubled  []spans
	oneWay    []spans // could only send, or only receive
	unable    []spans // may have been stopped, in trouble or off the roster, and so unable to take mail
	crashes   [][]outage
	wipes     []spans // while each wipe was under way
	splits    []split
	outOfPlay spans // too many peers were lying or out of reach for promise 1
	overload  spans // declared beforehand, with the epochs allowed for recovery
	unchecked spans // either of those
}

// outage is a fault together with the one that undid it.
type outage struct{ maybe, surely Span }

func begin(f history.Fault) outage { return outage{Span{f.Began, forever}, Span{f.Done, forever}} }

func (o *outage) end(f history.Fault) { o.maybe.To, o.surely.To = f.Done, f.Began }

// outages is one kind of outage, of one peer or of the network, in order.
type outages []outage

func (os outages) open() bool { return len(os) > 0 && os[len(os)-1].maybe.To == forever }

func (os *outages) begin(f history.Fault) {
	if !os.open() {
		*os = append(*os, begin(f))
	}
}

func (os outages) end(f history.Fault) {
	if os.open() {
		os[len(os)-1].end(f)
	}
}

// split is a partition. Side 0 is for the peers that reach everyone.
type split struct {
	outage
	side []int
	main int // the side with most honest peers
}

func (s split) cutsOff(peer int) bool { return s.side[peer] != 0 && s.side[peer] != s.main }

func (s split) parts(a, b int) bool {
	return s.side[a] != 0 && s.side[b] != 0 && s.side[a] != s.side[b]
}

func newReach(r *run) *reach {
	n := r.Header.Nodes
	re := &reach{
		out: make([]spans, n), stopped: make([]spans, n), gone: make([]spans, n),
		troubled: make([]spans, n), oneWay: make([]spans, n), unable: make([]spans, n), wipes: make([]spans, n), crashes: make([][]outage, n),
	}
	faults := slices.Clone(r.Faults)
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Began, b.Began) })
	re.readStops(faults)
	re.readSplits(r, faults)
	for _, t := range r.Troubles {
		for _, p := range t.Peers {
			re.troubled[p] = append(re.troubled[p], Span{t.From, t.To})
			if t.Kind == history.Deaf || t.Kind == history.Mute {
				re.oneWay[p] = append(re.oneWay[p], Span{t.From, t.To})
			}
		}
	}
	for _, loss := range r.Losses {
		for _, p := range loss.Peers {
			re.troubled[p] = append(re.troubled[p], Span{max(loss.From, -forever), forever})
		}
	}
	for p := range n {
		re.stopped[p], re.gone[p] = re.stopped[p].merged(), re.gone[p].merged()
		outside := spans{{-forever, r.tenure[p].From}, {r.tenure[p].To, forever}}
		re.unable[p] = slices.Concat(re.stopped[p], re.troubled[p], outside).merged()
		re.out[p] = slices.Concat(re.out[p], re.unable[p]).merged()
	}
	for _, e := range r.eras {
		re.outOfPlay = append(re.outOfPlay, re.tooFewAmong(e.members, e.honest).within(e.Span)...).merged()
	}
	if o := r.Header.Overload; o.From < o.To {
		re.overload = spans{{o.From, o.To + recoveryEpochs*r.Header.Epoch}}
	}
	re.unchecked = slices.Concat(re.outOfPlay, re.overload).merged()
	return re
}

func (re *reach) readStops(faults []history.Fault) {
	crashes, pauses := make([]outages, len(re.out)), make([]outages, len(re.out))
	for _, f := range faults {
		for _, p := range f.Peers {
			switch f.Kind {
			case history.Kill:
				crashes[p].begin(f)
			case history.Wipe:
				re.wipes[p] = append(re.wipes[p], Span{f.Began, f.Done + 1})
				fallthrough
			case history.Restart:
				crashes[p].begin(f)
				crashes[p].end(f)
				pauses[p].end(f)
			case history.Pause:
				pauses[p].begin(f)
			case history.Resume:
				pauses[p].end(f)
			}
		}
	}
	for p := range crashes {
		re.crashes[p] = crashes[p]
		for _, o := range slices.Concat(crashes[p], pauses[p]) {
			re.stopped[p] = append(re.stopped[p], o.maybe)
			re.gone[p] = append(re.gone[p], o.surely)
		}
	}
}

// readSplits takes as cut off all sides but the one with most honest peers.
func (re *reach) readSplits(r *run, faults []history.Fault) {
	var times outages
	var sides [][][]int
	for _, f := range faults {
		if f.Kind == history.Partition || f.Kind == history.Heal {
			times.end(f)
		}
		if f.Kind == history.Partition {
			times.begin(f)
			sides = append(sides, f.Sides)
		}
	}
	for i, o := range times {
		s := split{outage: o, side: make([]int, len(r.liar))}
		honest := make([]int, len(sides[i])+1)
		for j, peers := range sides[i] {
			for _, p := range peers {
				s.side[p] = j + 1
				if !r.liar[p] && r.isMember(p, o.maybe.From) {
					honest[j+1]++
				}
			}
		}
		s.main = slices.Index(honest, slices.Max(honest))
		for p := range s.side {
			if s.cutsOff(p) {
				re.out[p] = append(re.out[p], o.maybe)
			}
		}
		re.splits = append(re.splits, s)
	}
}

// mostOutOfPlay returns how many of n peers may be lying or out of reach while promise 1 holds: a third,
// and 5% more, rounded up. But half of them never may, since promise 4 then has the rest say stale.
func mostOutOfPlay(n int) int { return min(n/3+(n*restartPercent+99)/100, (n-1)/2) }

// tooFewAmong returns when too many of a roster's n peers were out of play.
func (re *reach) tooFewAmong(n int, honest []int) (found spans) {
	edges := []edge{{at: -forever}}
	for _, p := range honest {
		for _, s := range re.out[p] {
			edges = append(edges, edge{s.From, p, +1}, edge{s.To, p, -1})
		}
	}
	edges = append(edges, edge{at: forever})
	sortEdges(edges)
	outOfPlay := n - len(honest)
	for i, e := range edges[:len(edges)-1] {
		if outOfPlay += e.step; outOfPlay > mostOutOfPlay(n) {
			found = append(found, Span{e.at, edges[i+1].at})
		}
	}
	return found
}
