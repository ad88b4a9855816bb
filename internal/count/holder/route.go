package holder

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
)

type routeKey struct {
	version   uint64
	committee int
}

// route is what a holder has learnt of the way to one committee. Each extra
// lane has the whole committee store the report again, so once one lane has
// brought receipts it is used alone.
type route struct {
	lanes  []int
	proven bool
	// changes tells a report whether the lanes that failed it have been given up already.
	changes uint8
	// refused is set if the committee last gave no majority, and short if that was twice
	// running. Once may be a liar's word on the one item that it buries.
	refused, short bool
}

func (r *route) answered(signed bool) { r.short, r.refused = !signed && r.refused, !signed }

// unknownLanes replace a route that has closed. Nothing is known of their ends, and a third may be silent.
const unknownLanes = 4

// known returns a committee's route as it is, or nil if nothing has gone that way.
func (o *Outbox) known(committee int) *route {
	return o.holder.routes[routeKey{o.Layout.Roster.Version, committee}]
}

func (o *Outbox) route(committee int) *route {
	r := o.known(committee)
	if r == nil {
		r = &route{lanes: []int{o.Router.Home.Seat}}
		o.holder.routes[routeKey{o.Layout.Roster.Version, committee}] = r
	}
	if (len(r.lanes) == 0 || !o.Strained()) && o.closed(committee, r) {
		o.reroute(committee, r, unknownLanes)
	}
	return r
}

// closed says whether none of a route's lanes is open. Where all peers are neighbours, a holder can also see that a lane's far end is gone.
func (o *Outbox) closed(committee int, r *route) bool {
	return !slices.ContainsFunc(r.lanes, func(lane int) bool {
		end := o.Router.At(committee, lane)
		return o.Router.Open(committee, lane) && (!o.Layout.Meshed() || end == o.Self || o.Office.IsUp(end))
	})
}

// reroute gives up a route's lanes for others, if there are any.
func (o *Outbox) reroute(committee int, r *route, width int) {
	open := o.Router.Pick(o.Random, committee, width+len(r.lanes))
	if untried := slices.DeleteFunc(slices.Clone(open), func(lane int) bool { return slices.Contains(r.lanes, lane) }); len(untried) > 0 {
		open = untried
	}
	r.lanes, r.proven = open[:min(width, len(open))], false
	r.changes++
}

// baseLoss and retryLoss are the chances of meeting a liar on every lane, where reports start on several. A call takes
// 10 of about 32 first tries, even in a committee with many liars; and the fewer that come, the more holders it asks.
const baseLoss, retryLoss = 0.1, 0.4

// lanes returns those that a report takes to the committee of an attempt. Only a first
// try's copies are spare: a liar may have bundled one, and kept the receipts.
func (o *Outbox) lanes(r *report, attempt, committee int, way *route) ([]int, parcelKind) {
	first := r.tries == 0 && attempt == 0
	switch {
	case o.Wide() && first && !evidence.Date(r.evidence).Before(o.Start()):
		return o.Router.Pick(o.Random, committee, o.Router.Width(baseLoss)), spareSoon
	case o.Wide() && first:
		return o.Router.Pick(o.Random, committee, o.Router.Width(baseLoss)), spare
	case o.Wide():
		return o.Router.Pick(o.Random, committee, o.Router.Width(retryLoss)), plain
	case r.missed&(1<<attempt) != 0:
		return o.widen(committee, way.lanes), plain
	case r.tries == 0 && len(way.lanes) > 1:
		return way.lanes, spare
	}
	return way.lanes, plain
}

// longLaneLoss is for a network that has several hops and no sample: there every holder's report may be needed.
const longLaneLoss = 0.05

// nearSpares is enough first copies that go straight to a member: only that one can lose each.
const nearSpares = 5

// spareLanes returns the lanes for a report's spare copies.
func (o *Outbox) spareLanes(r *report, attempt, committee int) []int {
	spares := o.spares(r, attempt, committee)
	if spares == 0 {
		return nil
	}
	lanes, near := o.Router.Pick(o.Random, committee, spares), 0
	for i, lane := range lanes {
		if r.tries == 0 && o.Router.Near(post.ToLane(committee), lane) {
			if near++; near == nearSpares {
				return lanes[:i+1]
			}
		}
	}
	return lanes
}

// spares returns on how many more lanes a report goes. Spare copies cost the committee nothing once one has come.
func (o *Outbox) spares(r *report, attempt, committee int) int {
	switch {
	case attempt != 0 && !o.Wide() && !o.Strained() && !o.route(committee).proven: // Its own committee has used up the time for a timeout.
		return 2 * retryLanes
	case attempt != 0:
		return 0
	case o.Layout.Hops() > 1 && !o.Sampled(): // Most long lanes have a liar, and a timeout takes most of a short epoch.
		return o.Router.Width(longLaneLoss)
	case r.missed&1 != 0: // Its time is running out.
		return 2 * retryLanes * int(r.tries)
	case r.tries > 0 && o.Layout.Meshed() && !o.Sampled(): // It was lost in a cut. A large network could not bear so many after a heal.
		return 2 * retryLanes
	case r.item.Scheme() == evidence.DKIM && o.Layout.Meshed() && !o.Sampled(): // It has no tips to outlive this peer's disk.
		return 2 * retryLanes
	}
	return 0
}

// retryLanes is the fewest lanes for a report that has timed out.
const retryLanes = 3

// widen adds random lanes to a route's. A liar that drops only the items it
// buries keeps its lane proven with the receipts for all the others.
func (o *Outbox) widen(committee int, lanes []int) []int {
	lanes = slices.Clone(lanes)
	for _, lane := range slices.Backward(o.Router.Pick(o.Random, committee, retryLanes+1)) {
		if len(lanes) < retryLanes && !slices.Contains(lanes, lane) {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}
