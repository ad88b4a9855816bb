package check

import (
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkStale checks the second half of promise 4. Each answer that falls wholly
// in a cut, five seconds or more into it, is a case; a peer is blamed once.
func (r *run) checkStale(res *Result) {
	cuts := r.cuts()
	blamed := make([]bool, len(cuts))
	judge := func(a *history.Answer, guessed bool) (isCase bool) {
		cut, ok := cuts[a.Peer].around(a.Sent-staleAfter, a.Received)
		if !ok || a.Code != http.StatusOK && a.Code != http.StatusServiceUnavailable {
			return false
		}
		if guessed && a.Code == http.StatusOK && !blamed[a.Peer] {
			blamed[a.Peer] = true
			res.blame(Stale, fmt.Sprintf("%s did not say stale, though it had lost most of its neighbours at %s", asked(*a), at(cut.From)))
		}
		return true
	}
	r.EachAnswer(func(a *history.Answer) {
		if judge(a, !a.Stale) {
			res.Summary.Checked.Stale++
		}
	})
	for _, l := range r.Lookups {
		judge(&l.Answer, l.Status == "not_popular")
	}
}

// cuts returns, for each honest peer, when it had surely lost most neighbours.
func (r *run) cuts() []spans {
	cuts := make([]spans, r.Header.Nodes)
	times := r.reach.turningPoints(r.eras)
	for i, from := range times[:len(times)-1] {
		net, slow, fast := r.reach.at(from), r.eraAt(from-clockBound), r.eraAt(from+clockBound) // by sound clocks
		lostUnder := func(e *era, p int) bool { return net.lostMost(p, e.neighbours[p], min(e.Links, e.members-1)) }
		for _, p := range r.eraAt(from).honest {
			if lostUnder(slow, p) && lostUnder(fast, p) {
				cuts[p] = append(cuts[p], Span{from, times[i+1]})
			}
		}
	}
	for p := range cuts {
		cuts[p] = append(cuts[p], r.reach.oneWay[p]...).merged()
	}
	return cuts
}

// turningPoints returns every time at which what is sure changes, in order.
func (re *reach) turningPoints(eras []era) []Time {
	times := []Time{forever}
	for _, e := range eras[1:] {
		times = append(times, e.From-clockBound, e.From, e.From+clockBound)
	}
	for _, s := range slices.Concat(re.gone...) {
		times = append(times, s.From, s.To)
	}
	for _, s := range re.splits {
		times = append(times, s.surely.From, s.surely.To)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// network is what is sure at one instant.
type network struct {
	split
	gone    []bool
	running map[int]int // by side
	all     int         // running on any side
}

func (re *reach) at(t Time) network {
	n := network{split: split{side: make([]int, len(re.gone))}, gone: make([]bool, len(re.gone)), running: map[int]int{}}
	for _, s := range re.splits {
		if s.surely.touches(t, t) {
			n.split = s
		}
	}
	for p, gone := range re.gone {
		if n.gone[p] = gone.touches(t, t); !n.gone[p] {
			n.running[n.side[p]]++
			n.all++
		}
	}
	return n
}

// lostMost uses the neighbours that a peer named. Whatever it named, it has
// lost most if all whom it can reach are too few to be half of its links.
func (n network) lostMost(p int, neighbours []int, leastLinks int) bool {
	others := n.all
	if n.side[p] != 0 {
		others = n.running[0] + n.running[n.side[p]]
	}
	if !n.gone[p] {
		others--
	}
	lost := 0
	for _, q := range neighbours {
		if n.gone[q] || n.parts(p, q) {
			lost++
		}
	}
	return 2*others < leastLinks || 2*lost > len(neighbours)
}
