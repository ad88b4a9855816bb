package check

import (
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

const (
	stampScheme = "stamp"
	// claimScheme needs no evidence: whoever says that it holds an item, does.
	claimScheme = "claim"
)

// delivery is one attempt to hand an item to a peer.
type delivery struct {
	post     uint32 // an index into Posts
	accepted bool
}

func indexDeliveries(h *history.History) groups[delivery] {
	return group(len(h.Items), func(add func(history.ItemID, delivery)) {
		for i, p := range h.Posts {
			for _, item := range p.Accepted {
				add(item, delivery{uint32(i), true})
			}
			for _, item := range p.Others {
				add(item, delivery{uint32(i), false})
			}
		}
	})
}

// acceptances returns the requests in which honest peers surely accepted an item.
func (r *run) acceptances(item history.ItemID) []history.Answer {
	var found []history.Answer
	for _, d := range r.deliveries.of(item) {
		if a := r.Posts[d.post].Answer; d.accepted && !r.liar[a.Peer] {
			found = append(found, a)
		}
	}
	return found
}

// mayHold is H + B at its largest, in order: every peer that may have taken
// the item within a span, and is in its sample. A liar has the evidence whatever it answered.
func (r *run) mayHold(item history.ItemID, within Span) []int {
	scheme := r.Items[item].Scheme
	var peers []int
	if scheme == claimScheme {
		peers = r.claimants(item, within.To)
	}
	peers = append(peers, r.unknown...)
	for _, d := range r.deliveries.of(item) {
		a := r.Posts[d.post].Answer
		if !d.accepted && !inDoubt(a.Code) && !r.liar[a.Peer] {
			continue
		}
		from, to := a.Sent, a.Received
		if scheme != stampScheme {
			from, to = r.claimDates(a)
		}
		if within.touches(from, to) && from < r.tenure[a.Peer].To {
			peers = append(peers, a.Peer)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(p int) bool {
		return r.tenure[p].To <= within.From || !r.sampled(item, p)
	})
}

// inDoubt reports whether a failed request may have had its effect all the same.
func inDoubt(code int) bool {
	return code == 0 || code == http.StatusTooManyRequests || code >= http.StatusInternalServerError
}

// claimDates bounds the date on a claim. A stamp is dated by the client, but a
// claim by the node's own clock, whenever it gets to the request.
func (r *run) claimDates(a history.Answer) (from, to Time) {
	switch {
	case r.reach.troubled[a.Peer].touches(a.Sent, a.Received):
		return -forever, forever
	case a.Code == 0 || r.hoarder[a.Peer]:
		return a.Sent - clockBound, forever
	}
	return a.Sent - clockBound, a.Received + clockBound
}

// claimants returns the liars told before a time to claim an item.
func (r *run) claimants(item history.ItemID, before Time) []int {
	var peers []int
	told := make([]bool, r.Header.Nodes)
	for _, a := range r.claiming {
		if a.At >= before+clockBound || !r.claims(a, item) {
			continue
		}
		for _, p := range a.By {
			if !told[p] {
				told[p], peers = true, append(peers, p)
			}
		}
	}
	return peers
}

// claimingAttacks leaves out the orders to bury, of which a large run has a million.
// Of an order that many machines recorded, it keeps the earliest record.
func claimingAttacks(h *history.History) (attacks []history.Attack) {
	type order struct {
		kind   string
		item   history.Item
		shared bool
	}
	alike := map[order][]int{} // indexes into attacks
	for _, a := range h.Attacks {
		if a.Kind == "bury" {
			continue
		}
		o := order{a.Kind, a.Item, a.Shared}
		sameLiars := func(i int) bool { return slices.Equal(attacks[i].By, a.By) }
		if known := slices.IndexFunc(alike[o], sameLiars); known >= 0 {
			first := &attacks[alike[o][known]]
			first.At = min(first.At, a.At)
		} else {
			alike[o], attacks = append(alike[o], len(attacks)), append(attacks, a)
		}
	}
	return attacks
}

func (r *run) claims(a history.Attack, item history.ItemID) bool {
	madeUp := len(r.offers.of(item)) == 0
	switch a.Kind {
	case "frame":
		return a.Item.Fingerprint == r.Items[item].Fingerprint
	case "flood", "grind":
		return madeUp && a.Shared
	case "sleeper": // It floods when it wakes.
		return madeUp
	case "inflate":
		return true
	}
	return false
}
