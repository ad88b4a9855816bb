package check

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

const (
	// documentedRate is how many deliveries a second every node must take.
	documentedRate = 1000
	// postedWithin is the longest that the lab keeps a message in order to fill a request.
	postedWithin = 500 * time.Millisecond
)

// offerTo is one recipient of a deliver line.
type offerTo struct {
	offer uint32 // an index into Offers
	peer  int
}

// offersInOrder returns the indexes of Offers, earliest first.
func offersInOrder(h *history.History) []uint32 {
	order := make([]uint32, len(h.Offers))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortStableFunc(order, func(a, b uint32) int { return cmp.Compare(h.Offers[a].At, h.Offers[b].At) })
	return order
}

// findExcess returns the mail that was beyond the documented rate: it would have waited
// more than a second at a peer that took exactly that much. No node's answers come into it.
func (r *run) findExcess(order []uint32) map[offerTo]bool {
	excess := map[offerTo]bool{}
	busyUntil := slices.Repeat([]Time{-forever}, r.Header.Nodes)
	for _, i := range order {
		for _, p := range r.Offers[i].To {
			if r.liar[p] {
				continue
			}
			arrival := r.reach.unable[p].after(r.Offers[i].At)
			busyUntil[p] = max(busyUntil[p], arrival) + time.Second/documentedRate
			if busyUntil[p]-arrival > time.Second {
				excess[offerTo{i, p}] = true
			}
		}
	}
	return excess
}

// recipients is how many deliveries of an item were offered or made, whichever is more.
func (r *run) recipients(item history.ItemID) int {
	offered := 0
	for _, i := range r.offers.of(item) {
		offered += len(r.Offers[i].To)
	}
	return max(offered, len(r.deliveries.of(item)))
}

// takings returns what puts honest peers in H, and apart from that the offers beyond the
// documented rate. An offer counts as an acceptance would, unless one follows it at once.
func (r *run) takings(item history.ItemID) (takings, excess []history.Answer) {
	takings = slices.DeleteFunc(r.acceptances(item), func(a history.Answer) bool { return !r.sampled(item, a.Peer) })
	accepted := map[int][]history.Answer{}
	for _, a := range takings {
		accepted[a.Peer] = append(accepted[a.Peer], a)
	}
	for _, i := range r.offers.of(item) {
		o := r.Offers[i]
		for _, p := range r.inSample(item, o.To) {
			if r.liar[p] {
				continue
			}
			acceptance := earliestFrom(accepted[p], o.At)
			from := r.offeredAt(p, o.At, acceptance.Received)
			taking := history.Answer{Peer: p, Sent: from, Received: from + postedWithin}
			if r.Items[item].Scheme == stampScheme && acceptance.Sent >= o.At {
				// A request can wait out a pause. Its stamp is no newer for that.
				taking.Sent = min(from, acceptance.Sent)
			}
			switch {
			case from == forever || acceptance.Received <= taking.Received:
			case r.excess[offerTo{i, p}]:
				excess = append(excess, taking)
			default:
				takings = append(takings, taking)
			}
		}
	}
	return takings, excess
}

// offeredAt returns when mail that was due at t reached a running peer. A peer that
// stops within an epoch, without having accepted it, is offered it again on its return.
func (r *run) offeredAt(peer int, t, accepted Time) Time {
	for _, s := range r.reach.unable[peer] {
		if s.touches(t, min(accepted, t+r.Header.Epoch)) {
			t = s.To
		}
	}
	return t
}

// earliestFrom returns the first of some answers that was not received before from.
func earliestFrom(answers []history.Answer, from Time) history.Answer {
	earliest := history.Answer{Sent: forever, Received: forever}
	for _, a := range answers {
		if from <= a.Received && a.Received < earliest.Received {
			earliest = a
		}
	}
	return earliest
}

// offersToRunning dates each offer to an honest peer from when that peer is
// reachable, as a request that takes no time.
func (r *run) offersToRunning(item history.ItemID) []history.Answer {
	var offers []history.Answer
	for _, i := range r.offers.of(item) {
		o := r.Offers[i]
		for _, p := range r.inSample(item, o.To) {
			taken := r.reach.stopped[p].after(o.At)
			if t := r.reach.out[p].after(taken); !r.liar[p] && t < r.heldUntil(taken) {
				offers = append(offers, history.Answer{Peer: p, Sent: t, Received: t})
			}
		}
	}
	return offers
}
