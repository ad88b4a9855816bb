package check

import (
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkWithheld checks that a peer says stale when every neighbour withholds
// from it, though they may all stay connected. A peer is blamed once.
func (r *run) checkWithheld(res *Result) {
	since := r.starvedSince()
	blamed := make([]bool, len(since))
	r.EachAnswer(func(a *history.Answer) {
		if a.Sent < since[a.Peer]+starvedAfter || a.Code != http.StatusOK && a.Code != http.StatusServiceUnavailable {
			return
		}
		res.Summary.Withheld++
		if a.Code == http.StatusOK && !a.Stale && !blamed[a.Peer] {
			blamed[a.Peer] = true
			res.blame(Stale, fmt.Sprintf("%s did not say stale, though all its neighbours had withheld from it since %s", asked(*a), at(since[a.Peer])))
		}
	})
}

// starvedSince returns when the last of each honest peer's neighbours was told to withhold from it.
func (r *run) starvedSince() []Time {
	since := slices.Repeat([]Time{forever}, r.Header.Nodes)
	for _, p := range r.honest {
		neighbours := r.neighboursDuring(p, -forever, forever)
		if len(neighbours) == 0 || slices.ContainsFunc(neighbours, func(q int) bool { return !r.liar[q] }) {
			continue
		}
		since[p] = -forever
		for _, q := range neighbours {
			since[p] = max(since[p], r.withholdsSince(q, p))
		}
	}
	return since
}

func (r *run) withholdsSince(liar, victim int) Time {
	since := forever
	for _, a := range r.Attacks {
		if (a.Kind == "silent" || a.Kind == "eclipse" && slices.Contains(a.Victims, victim)) && slices.Contains(a.By, liar) {
			since = min(since, a.At)
		}
	}
	return since
}
