package check

import (
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// lastRefusals returns when each peer last answered a delivery with 429.
func lastRefusals(h *history.History) []Time {
	last := slices.Repeat([]Time{-forever}, h.Header.Nodes)
	for _, p := range h.Posts {
		if p.Code == http.StatusTooManyRequests {
			last[p.Peer] = max(last[p.Peer], p.Received)
		}
	}
	return last
}

// pushedBack reports whether an item was offered widely enough to be popular,
// and to an honest peer that then refused mail. The item may never have left its queue.
func (r *run) pushedBack(item history.ItemID) bool {
	offered, refused := 0, false
	for _, i := range r.offers.of(item) {
		o := r.Offers[i]
		offered += len(o.To)
		refused = refused || slices.ContainsFunc(o.To, func(p int) bool { return !r.liar[p] && r.refused[p] >= o.At })
	}
	return refused && offered >= r.needed
}

// followShed times an item that too few accepted within an epoch. No promise falls
// due, but a network must not shorten its times to flag by refusing the mail.
func (r *run) followShed(item history.ItemID) outcome {
	if !r.pushedBack(item) {
		return outcome{}
	}
	offered := r.newWindow(r.offersToRunning(item)).crowded(r.needed)
	if len(offered) == 0 || offered[0] >= r.watched {
		return outcome{}
	}
	return outcome{shed: true, flag: r.timeToFlag(item, offered[0], r.agreementOn(item, offered[0], 1))}
}
